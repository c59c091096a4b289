/** The verifier's commands. */
package com.rubicell.verifier.command;
