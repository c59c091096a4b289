/** Packed integer columns. */
package com.rubicell.model.column;
