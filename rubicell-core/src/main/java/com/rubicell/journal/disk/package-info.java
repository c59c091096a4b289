/** The storage interface of deterministic code. */
package com.rubicell.journal.disk;
