/** Runs a workload against real processes, injects faults and measures resources. */
package com.rubicell.loadtest.bench;
