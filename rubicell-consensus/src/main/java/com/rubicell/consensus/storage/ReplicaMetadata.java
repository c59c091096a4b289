package com.rubicell.consensus.storage;

/**
 * The content of the metadata file.
 *
 * @param owner the node, cluster and epoch that the directory belongs to
 * @param sequence incremented by each write; selects the slot to write and the slot to load
 */
public record ReplicaMetadata(
    String owner, long sequence, VoterState voterState, LogAnchor anchor) {}
