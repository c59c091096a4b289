/** The {@code rubicell} command and its subcommands. */
package com.rubicell.cli;
