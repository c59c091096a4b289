/** Instructed spans under the {@code /2} algorithms. */
package com.rubicell.settlement.span;
