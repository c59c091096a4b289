package com.rubicell.metering;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/**
 * A committed entry of a shard, at or after every reading acknowledged before the request arrived.
 *
 * @param periods the periods of the entries after the request's {@code previousIndex}, up to and
 *     including {@code index}
 */
@MessageId(302)
public record CutResponse(long requestId, long index, Digest entryHash, long[] periods)
    implements Message {}
