package com.rubicell.cli;

import com.rubicell.verifier.command.ListLogKeysCommand;

/** Offers the verifier module's command as {@code rubicell log-keys}. */
public final class LogKeysCommand extends ListLogKeysCommand {}
