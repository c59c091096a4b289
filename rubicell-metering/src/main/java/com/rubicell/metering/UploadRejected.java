package com.rubicell.metering;

import com.rubicell.consensus.Admission;
import com.rubicell.protocol.Message;

/** Reports that a replica took no reading from this attempt; the gateway sends it again. */
public record UploadRejected(long uploadId, Admission reason) implements Message {}
