# Intermittent test failures

Three system tests failed on a slow 2-core machine, and one more on a 32-core machine at a load
average above 35. The first guess was that the tests assumed a fast machine. That was wrong for all
three 2-core failures: they were bugs in the product.

## Bugs in the product

| Symptom | Cause | Fix |
|---|---|---|
| `ConformanceTest`: 1,751 J in one second at 1,000 W. | A simulated battery added the partial second after its first attachment to its first reading. The suite inspects that reading only if the battery attaches in the first half of a second, so the result depended on the clock's phase. | The partial second is discarded. The test now also requires the largest of all readings to be within 10% of 1,000 J. |
| `OperationsTest`: seven readings refused. The five listed were of one second, from the batteries that join under load. | Very probably the same bug: a battery that is dispatched as soon as it attaches exceeds its rating in its first reading. The history does not record the reason for a refusal, so this is an inference. | The same. The test is unchanged. |
| `RestoreTest`: the Python verifier exited 2. | It refused a bundle path after an option, which the Java verifier accepts. | `parse_intermixed_args`. |
| None; found by checking the example battery for the first bug. | After a stall or a blocking `connect`, it put the energy of several seconds into one reading and skipped the others. | It closes each elapsed second at its boundary. `metersEachSecondOfAStalledExampleBattery` drives it with a mock clock. |

## Wrong assumptions in tests

No limit, timeout, workload or seed was changed.

| Test | Assumption | Replacement |
|---|---|---|
| `RestoreTest`, through `SettlingCluster.dispatchAndWaitForDelivery`. It timed out once after the restore, waiting for a statement with delivered energy. | An accepted instruction reaches a battery. But a leader keeps a lost gateway's batteries available for about 6 s, the reconnect backoff reaches 30 s, and the instruction lasts 4 s. | Wait until the gateway has both connections and commits a new reading. The first accepted instruction must still be delivered and settled. |
| `MosquittoTest`; found by reading, never seen to fail. | The gateway's `readings_committed` is current. It is refreshed once a second, and the test read it about a second after the last reading. | Wait until it reaches 15, then require exactly 15. |

The failed restore left no data, and the timeout itself was not reproduced. The evidence for its cause
is that in two of five instrumented restores the cluster was ready with both batteries available and
neither connected. `RestoreTest` now keeps its directory when it fails.

## A second run on two cores

`OperationsTest` then failed earlier: `cluster status --safe-to-stop` found no peer ready while the cluster
was accepting instructions. The probable cause is that a new JVM could not finish 14 TLS handshakes within the
2 s timeout. The command now asks silent nodes twice more, with 5 s. The test is unchanged.

## The simulated administrator ignored a refused price import

Seeds 4002 and 6810 failed `PROGRESS` at bb55934: the final instruction was refused for two minutes. The first guess, a battery
that stays `not_delivering`, was wrong; the reason was `missing_prices`. Dispatch had been down from the first second to the 13th, so both
price imports named periods that had begun, and were answered with `period_has_begun`. The administrator ignored that and published
`gb-balancing`, under which the refusals are required. It now repeats such an import for a later period. The repeat is queued behind
the ruleset, so the refusal can still occur. The check is unchanged. Test: `repeatsAPriceImportWhosePeriodBeganDuringAnOutage`.

Seeds 11422, 13244, 17524 and 17589 had the same cause. The system was at fault too; see [the review](../review-of-checks.md#the-repeated-price-import).
