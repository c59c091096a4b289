/** Creates, checks, starts and inspects a cluster. Runs in the command line. */
package com.rubicell.node.cluster;
