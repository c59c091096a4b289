/** Checks signatures, checkpoints and receipts against the trust file. */
package com.rubicell.verifier.trust;
