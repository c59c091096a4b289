/** Listings of published statements and of their bundles. */
package com.rubicell.model.statement;
