package com.rubicell.model.dispatch;

/**
 * When the market operator created a period's system price. The leader refuses an older one from
 * then on. It has no effect on settlement, which reads {@link SystemPrice}.
 */
public record SystemPriceVersion(SystemPrice price, long createdAtMillis)
    implements DispatchEntry {}
