/** Opens a journal replica on real files, for dispatch and metering nodes. */
package com.rubicell.node.storage;
