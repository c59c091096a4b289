package com.rubicell.gateway.delivery;

/**
 * A gateway's counters since it started.
 *
 * @param sentCount setpoints sent, resends included
 * @param appliedCount setpoints confirmed as applied
 * @param expiredCount setpoints that a battery discarded as expired
 */
public record DeliveryStatistics(long sentCount, long appliedCount, long expiredCount) {}
