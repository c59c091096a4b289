/** Parsers of price, baseline and acceptance files. */
package com.rubicell.settlement.market;
