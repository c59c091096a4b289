/** Compares the gateways with HiveMQ in sending one setpoint to every connection. */
package com.rubicell.benchmarks.fanout;
