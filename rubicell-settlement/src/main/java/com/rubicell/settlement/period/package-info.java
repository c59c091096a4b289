/** One period's inputs and sums, from which its statement is built. */
package com.rubicell.settlement.period;
