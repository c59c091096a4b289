# The time that tests take

## Problem

`.ci/run` took 23 minutes on 32 cores and `bin/test` 25 minutes on 2. That the two were so close showed that
nearly everything ran in sequence, and much of it waited for periods, leases and timeouts.

## Options

Each figure is one run on a busy machine.

| Option | Result |
|---|---|
| Build modules in parallel | Everything but the system tests took 237 s on 8 cores with four threads; the modules' times sum to 560 s. Kept, with 2 threads plus one for each 8 cores. |
| C1 only in Maven's JVM | Formatting and compiling with the linters on 2 cores: 156 s to 119 s. Kept. |
| The parallel collector in Maven's JVM | 162 s, or 121 s with C1. Rejected. |
| Run the six conformance cases together | 46 to 48 s for all, on 8 cores and on 2; one passing case takes that long. Kept. |
| Lint, Spin and the release check beside the tests | Kept on 16 cores or more. Not timed alone. |
| Several system test clusters at once | Kept, one for each 8 cores. Two on 8 cores also passed, but the fault tests' checker reports a starved cluster as a violation, so the margin stays. |
| C1, the serial collector and no warm-up in lightly loaded test clusters | `OperatorApiTest` 142 s to 57 s, and `OperationsTest` 276 s to 118 s. The first runs had three clusters on 8 cores and the second two, so this overstates the gain. Kept; the demo and fault tests use the default options. |
| One cluster for both Mosquitto tests | Kept. They ran the same script, and the assertions were merged. |

## What remains

On 2 cores the system tests still run one at a time, and the new cases for the archive, Prometheus and the example
battery use up much of the gain. The fault tests' workloads were not shortened.
