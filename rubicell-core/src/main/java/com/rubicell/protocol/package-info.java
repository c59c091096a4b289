/** The environment of deterministic code, and the versioned codec of messages and records. */
package com.rubicell.protocol;
