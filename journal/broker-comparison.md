# A fan-out against HiveMQ

## Problem

A gateway has one node thread, so it leaves three cores of a four-core host idle during a fan-out. The target is half of HiveMQ's p99
for one setpoint to each of 15,000 connections, on four cores.

## Result

[`FanOutBenchmark`](../docs/component-benchmarks.md#a-fan-out-against-hivemq) with `--rounds 15`. The three ran side by side on an idle 32-core machine,
each with four CPUs for the servers and six for the rest. One run each, of 225,000 setpoints:

| Server | p50, ms | p99 | Maximum | Mean cores |
|---|---|---|---|---|
| HiveMQ Community Edition 2025.4 | 85 | 163 | 184 | 1.23 |
| One gateway | 90 | 188 | 199 | 0.29 |
| **Four gateways** | 41 | 104 | 118 | 0.57 |

**The target is missed:** the p99 is 0.64 of HiveMQ's, and the median 0.49. Rubicell's times include the operator's request and a commit on
five replicas, and its cores are those of the gateways alone.

A quarter of one gateway's time would be 47 ms. The gap was not profiled. The batteries share their six CPUs with twelve other
nodes, and the gateways were under a minute old, so the clients and the compilers are the first suspects.

## Threads or processes

Processes were chosen, because they need no new code, and a crash loses only a quarter of a host's connections. Their price is a JVM
and a set of links for each. Several node threads in one process were not built or measured.
