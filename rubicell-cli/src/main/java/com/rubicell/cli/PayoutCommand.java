package com.rubicell.cli;

import com.rubicell.verifier.command.DividePayoutCommand;

/** Offers the verifier module's command as {@code rubicell payout}. */
public final class PayoutCommand extends DividePayoutCommand {}
