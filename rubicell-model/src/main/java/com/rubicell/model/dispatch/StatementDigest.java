package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;

/** The SHA-256 of a published statement, journaled so that a withheld revision shows. */
public record StatementDigest(long period, int revision, long sealNumber, Digest digest)
    implements DispatchEntry {}
