package com.rubicell.metering;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/**
 * Tells a metering replica that the dispatch journal records its entries up to {@code lastIndex} as
 * archived.
 */
@MessageId(300)
public record ArchivedPrefix(long lastIndex) implements Message {}
