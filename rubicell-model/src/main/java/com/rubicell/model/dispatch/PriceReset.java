package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Ends the carrying forward of all imported bid and offer prices, because a restore may have lost
 * newer ones. Under {@code gb-balancing/4}, each open period's own prices also await an import,
 * which can be a {@link PriceRestatement}. Settlement ignores it.
 */
@Since(7)
public record PriceReset() implements DispatchEntry {}
