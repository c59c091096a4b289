/** Checks client histories against the promises, and computes the report. */
package com.rubicell.loadtest.check;
