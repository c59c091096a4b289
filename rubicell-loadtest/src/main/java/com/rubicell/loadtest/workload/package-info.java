/** Generates, reads and writes workloads. */
package com.rubicell.loadtest.workload;
