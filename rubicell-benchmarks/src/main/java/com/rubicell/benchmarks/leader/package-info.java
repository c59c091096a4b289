/** Measures a dispatch leader against in-memory gateways. */
package com.rubicell.benchmarks.leader;
