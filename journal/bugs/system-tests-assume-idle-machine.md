# System tests assumed an idle machine

**Found by.** A model that read every system test after [one had failed in CI](test-assumes-prompt-seal.md).

**Symptom.** Most were found by reading. To check the changes, the tests ran on an overloaded machine while all dispatch replicas
were paused for 1.8 s, about every 20 s. `GeneratedClientTest` then failed with 503, and `SlowHostTest` because the run had 7 cores.

| Assumption | Why a sound cluster breaks it | Fix |
|---|---|---|
| The first answer is final | An election of over 1 s gives 503 or 504 | `RetryingApiClient`, `runCommand`, `submitUntilFinal`, curl and the generated client repeat the same request. The browser presses Retry |
| A period's closing seal holds some of its readings (`RestoreTest`, `ArchiveFaultTest`) | The previous seal takes them all if it is about 1 s late | `waitForArchivedDelivery` selects a period whose seal does |
| Every seal has a file of readings (`ArchiveFaultTest`) | A seal that directly follows a late one has an empty range | `waitForSealWithReadings` |
| An instruction is billed after the seal that holds it (`StatementPublicationTest`) | One seal can close several periods | The set-up dispatches until that is so |
| A settler has one manifest for each seal, and all stop at the same seal (`StatementPublicationTest`) | A late reading adds a correction's manifest; a kill can interrupt a seal | Read the seal's number; stop them again until the healthy one has the last |
| No event arrives among ten feed requests, and the next event is a statement (`OperatorApiTest`) | Statements come every 5 s, and other tests' instructions end unsent | Repeat until the requests overlap; skip other events |
| An event is among the feed's first 100 | A slow run publishes more statements | Read from a known index, or 1,000 events |
| A gateway knows a change when its command returns | It follows the journal | `waitForGateways` |
| A node reports within 2 s; a metrics file or the dialog's class changes with the text | They are separate steps | Wait for the condition |
| A delay of 30 ms is slow (`SlowHostTest`) | A small machine has a longer election timeout, and so a threshold of 62 ms | The delays follow that timeout, and are unchanged at its default |
| Power is accepted while no gateway can send (`SlowHostTest`) | It is refused after 2 s | Heal the cluster and repeat the fault |
| Five clicks take under 5 s (`ConsoleTest`) | The first cease then expires | Cease that region again; the other region is what the test checks |
| The system price causes the only correction (`ConsoleSettlementTest`) | Late readings cause others | Open the revision that has the price |

`MarketInputsTest` books 20 s ahead instead of 8 s.

**Not changed.** Tests of availability keep a plain client and their limits: the failover in `BookingScheduleTest`, `QueryFairnessTest`
and the benchmarks under faults. A stall of over 5 s can still fail a test, because its instruction expires or its batteries go offline.

`QueryFairnessTest` failed once, on 7 cores that it shared with benchmarks and the simulation: the operator's first connection took over 5 s.
It reproduced in each of five runs that moved the test and its cluster to one CPU with six busy loops, once with curl too, whose handshake took 19 s.
The api node's HTTP thread was runnable all the time and got a tenth of that CPU, so each step of a handshake waited for the viewer's 250 requests.
The viewer also opened about 200 more connections than the five intended, because the JDK's client opens one for each request until it has one; without them it still failed.
No handshake hung in 8,290 connections to a node with CPU time. The test now opens the viewer's five connections before the load. The operator still connects under it, so the test needs some idle CPU.

`dispatchesWithCurlAsDocumented` once timed out waiting for its battery, at a load average of 190, and left no log. A 503 for the
documented script's import would have that effect, so the script is then started again. Any other early end fails with its output.

**Cost.** `ApiClient` is no longer final.
