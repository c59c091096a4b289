/** The entry format and its hash chain. */
package com.rubicell.journal;
