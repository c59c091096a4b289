/** Measures the CPU time and the latency of a gateway's delivery logic in simulated time. */
package com.rubicell.benchmarks.delivery;
