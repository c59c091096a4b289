package com.rubicell.dispatch.delivery.message;

/**
 * A power at which a battery's output saturates, as its gateway has inferred from readings. It may
 * be wrong or outdated, so it reduces no capacity.
 *
 * @param watts positive for export, and negative for import
 */
public record LearnedLimit(int offset, int watts) {}
