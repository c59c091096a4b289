/** Replays a bundle and compares the result with its statement. */
package com.rubicell.verifier.replay;
