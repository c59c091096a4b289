/** Seeded models of field links and inverters. */
package com.rubicell.loadtest.field;
