package com.rubicell.consensus.storage;

/**
 * Sizes of a replica's storage.
 *
 * @param segmentBytes the size at which a new segment starts
 * @param prewriteSegments whether segments are zero-filled in advance, which shortens each fsync
 *     but writes every byte twice; on for dispatch, off for metering, whose limit is bandwidth (see
 *     journal/commit-latency.md)
 * @param cacheBytes the size of the committed entries kept in memory
 * @param reserveBytes the free space below which new work is refused
 */
public record StorageOptions(
    int segmentBytes, boolean prewriteSegments, int cacheBytes, long reserveBytes) {}
