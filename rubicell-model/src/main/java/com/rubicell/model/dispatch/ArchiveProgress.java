package com.rubicell.model.dispatch;

/** Reports that a settler has verified in the archive all ranges up to a seal. */
public record ArchiveProgress(int settlerIndex, long sealNumber, long[] lastIndexByJournalId)
    implements DispatchEntry {}
