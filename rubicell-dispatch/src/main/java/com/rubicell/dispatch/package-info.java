/** The dispatch node's state machine, and the leader's handling of instructions and commands. */
package com.rubicell.dispatch;
