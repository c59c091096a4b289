/** Compares commit latency with SOFAJRaft and with the bare system calls. */
package com.rubicell.benchmarks.journal;
