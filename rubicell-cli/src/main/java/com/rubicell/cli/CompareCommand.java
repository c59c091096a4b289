package com.rubicell.cli;

import com.rubicell.verifier.command.CompareCheckpointsCommand;

/** Offers the verifier module's command as {@code rubicell compare}. */
public final class CompareCommand extends CompareCheckpointsCommand {}
