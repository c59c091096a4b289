/** The replicated journal of dispatch and metering nodes: elections, replication and recovery. */
package com.rubicell.consensus;
