/** Runs replicas in memory and in virtual time, for the dispatch warm-up and for a restore. */
package com.rubicell.node.memory;
