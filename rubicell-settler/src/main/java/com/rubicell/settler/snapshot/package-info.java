/** Archives journal snapshots for restore. */
package com.rubicell.settler.snapshot;
