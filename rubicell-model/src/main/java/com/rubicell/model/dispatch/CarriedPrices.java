package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Imported prices that their own period could not take. The leader carries them to later periods.
 * The entry has no effect on settlement, which reads {@link BidOfferPrices} entries.
 */
@Since(3)
public record CarriedPrices(BidOfferPrices prices) implements DispatchEntry {}
