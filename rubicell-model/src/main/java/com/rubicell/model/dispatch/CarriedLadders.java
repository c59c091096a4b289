package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/** As {@link CarriedPrices}, which it replaces, with every pair of the ladders. */
@Since(6)
public record CarriedLadders(BidOfferLadders ladders) implements DispatchEntry {}
