package com.rubicell.verifier.bundle;

import com.rubicell.journal.EntryHeader;
import java.util.List;

/** Consecutive payloads of one file: the unit of parallel replay. {@code headers} is not empty. */
public record PayloadChunk(String path, long fileOffset, List<EntryHeader> headers) {}
