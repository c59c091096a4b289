package com.rubicell.cli;

import com.rubicell.verifier.command.ExplainBundleCommand;

/** Offers the verifier module's command as {@code rubicell explain}. */
public final class ExplainCommand extends ExplainBundleCommand {}
