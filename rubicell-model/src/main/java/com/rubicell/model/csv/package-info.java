/** Parsers of the files that users import. */
package com.rubicell.model.csv;
