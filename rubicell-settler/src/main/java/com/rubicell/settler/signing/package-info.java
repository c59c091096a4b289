/** A settler's keys, and its exchange of signatures with the other settlers. */
package com.rubicell.settler.signing;
