package com.rubicell.metering;

import com.rubicell.consensus.Admission;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/** Reports that a replica took no reading from this attempt; the gateway sends it again. */
@MessageId(305)
public record UploadRejected(long uploadId, Admission reason) implements Message {}
