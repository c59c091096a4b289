package com.rubicell.cli;

import com.rubicell.verifier.command.VerifyBundlesCommand;

/** Offers the verifier module's command as {@code rubicell verify}. */
public final class VerifyCommand extends VerifyBundlesCommand {}
