package com.rubicell.loadtest.check;

import com.rubicell.protocol.ClusterSettings;

/**
 * The conditions under which a history was recorded.
 *
 * @param clockErrorMillis the largest difference between the clocks of two simulator hosts
 */
public record CheckOptions(ClusterSettings settings, boolean hasLinkDelay, int clockErrorMillis) {}
