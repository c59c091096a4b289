package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;

/** A committed index of a journal and its entry hash; 0 and zero for an empty journal. */
public record Cut(int journalId, long index, Digest hash) {}
