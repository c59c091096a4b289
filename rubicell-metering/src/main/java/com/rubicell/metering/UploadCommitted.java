package com.rubicell.metering;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/**
 * Confirms that the (battery, second) of each row of an upload is in a committed entry.
 *
 * @param duplicateRows the words of a {@link java.util.BitSet} of the rows that the leader dropped
 *     in favour of an earlier reading
 */
@MessageId(304)
public record UploadCommitted(long uploadId, long[] duplicateRows) implements Message {}
