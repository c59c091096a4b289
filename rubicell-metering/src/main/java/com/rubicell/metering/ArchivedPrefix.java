package com.rubicell.metering;

import com.rubicell.protocol.Message;

/**
 * Tells a metering replica that the dispatch journal records its entries up to {@code lastIndex} as
 * archived.
 */
public record ArchivedPrefix(long lastIndex) implements Message {}
