package com.rubicell.metering;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/**
 * Confirms that the (battery, second) of each row of an upload is in a committed entry, except for
 * {@code refusedRows}. Both arrays are the words of a {@link java.util.BitSet}.
 *
 * @param duplicateRows rows that the leader dropped in favour of an earlier reading
 * @param refusedRows rows refused with {@link ReadingRefusal#TOO_MANY_GAPS}
 */
@MessageId(304)
public record UploadCommitted(long uploadId, long[] duplicateRows, long[] refusedRows)
    implements Message {}
