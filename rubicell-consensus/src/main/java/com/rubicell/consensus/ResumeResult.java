package com.rubicell.consensus;

import java.util.Optional;

/**
 * The answer to {@link JournalReplica#resumeFromDisk}.
 *
 * @param entryIndex the committed entry that records the {@link DiskAssertion}, or 0 until there is
 *     one
 */
public record ResumeResult(Optional<String> refusal, long entryIndex) {}
