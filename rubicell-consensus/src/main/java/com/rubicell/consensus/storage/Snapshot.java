package com.rubicell.consensus.storage;

import com.rubicell.journal.EntryHeader;

/** A state machine's serialized {@code state} after the entry {@code lastHeader}. */
public record Snapshot(EntryHeader lastHeader, byte[] state) {}
