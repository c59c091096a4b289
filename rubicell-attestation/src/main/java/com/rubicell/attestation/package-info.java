/** Signed envelopes, receipts, checkpoints and Merkle proofs. Servers and verifiers share them. */
package com.rubicell.attestation;
