/** Divides the revisions of a span among households. */
package com.rubicell.verifier.payout;
