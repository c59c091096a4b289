/** Rebuilds journals from the archive and surviving disks. Runs in the command line. */
package com.rubicell.node.restore;
