package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Ends the carrying forward of all imported bid and offer prices, because a restore may have lost
 * newer ones. A period that has begun or is fixed keeps its own. Settlement ignores it.
 */
@Since(7)
public record PriceReset() implements DispatchEntry {}
