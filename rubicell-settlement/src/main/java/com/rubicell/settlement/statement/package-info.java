/** The bytes of a statement. */
package com.rubicell.settlement.statement;
