# Evidence that the tests of faults A and B can fail

Most of these tests do not compile against `e105f15`. So each fix was undone by a small mutation of today's code, one at a time, and the named test
was seen to fail. A mutation imitates the old behaviour; it is not the old code. "Simulation" means that the
[wider simulation](wider-simulation.md) also found the fault in `e105f15` itself.

The last column names a test of the row, or of a part of it, on a running cluster. Except for B16, those were not run with the mutation.

| Row | Test that failed | Mutations | Evidence | Test on a running cluster |
|---|---|---|---|---|
| A1 | `ReadingRetentionTest.judgesEachSecondByItsOwnRatingAfterARestart` | Use the present rating | Mutation, simulation | `MeteringSystemTest` |
| A2 | `PagedDeduplicationTest.journalsEachReadingOfAShuffledAndRepeatedDayOnce` | Drop seconds older than the resident intervals | Mutation, simulation | None |
| A3 | `JournalClockTest`, `ReadingRetentionTest.refusesNoDateWhileEveryServerClockIsBehindTheJournal` | Follow the wall clock; keep a clock that starts ahead; make `in_future` always final | Mutation, simulation | `MeteringSystemTest`, `SlowHostTest` |
| A4 | `PagedDeduplicationTest`, `IntervalStoreTest` | Never page out; keep 16,384 files | Mutation | None |
| A5 | `ClusterRestorerTest.billsOnlyWhileTheDispatchJournalIsKnownToBeComplete` | Write no cease | Mutation | `RestoreTest` |
| A6 | `ClusterRestorerTest` | Ignore surviving disks; prefer the oldest log | Mutation | `RestoreTest` |
| A7 | `UnsentInstructionTest` | Discard nothing; report nothing | Mutation | `SlowHostTest` |
| A8 | `SealWaitTest` | Wait 5 s of elapsed time | Mutation | `MeteringSystemTest` |
| A9 | `MarketLeaderTest`, `MarketInputTest` | Carry no prices forward; accept an instruction without prices; accept such a ruleset | Mutation | `MarketInputsTest` |
| A10 | `ArchiverTest.keepsTheManifestOfASettlerThatArchivedFirst` | Replace the file | Mutation | None |
| A11 | `SpanAuditTest.rejectsASpanWithoutAPeriodUnlessItIsASample` | Ignore missing periods in Java | Mutation | None |
| A12 | `SpanAuditTest.findsABundleInADirectoryOfTheSameName` | Recognize a bundle by its name | Mutation | None |
| A13 | `BatteryHealthTest.refusedReadingDoesNotReachMeteredPower` | Feed telemetry before validation | Mutation | `MeteringSystemTest` |
| A14 | `BatteryHealthTest.skewedBatteryIsNotDispatchedUntilItsClockIsRight` | Record no skew | Mutation | `MeteringSystemTest` |
| A15 | `ForeignLogTest`, `NodeContextTest` | Skip the chain check; ignore the marker | Mutation | `NodeIdentityTest` |
| A16 | `NodeContextTest.refusesAReplacedInstallationAlsoAfterARestart` | Accept an older installation | Mutation | `NodeIdentityTest` |
| A17 | `ArchiverTest.copiesEveryUnarchivedFileBeforeItIsReadyWithoutTheArchive` | Copy no unarchived file | Mutation | `ArchiveFaultTest` |
| A18 | `ArchiverTest.neverReturnsBytesThatWereDamagedAfterTheirCheck` | Skip the block checksums | Mutation | `ArchiveFaultTest` |
| B1 | `BookingUpgradeTest`, `CarriedStateTest` | Limit a cease; carry every displaced span | Mutation | None |
| B2 | `ReadingRetentionTest.stoppedShardHoldsUpNeitherCreditNorLiveReadingsOfAnother` | Detect no stall; share credit between shards | Mutation, simulation | None |
| B3 | `ArchiverTest.evictsRetainedButNotRequiredFilesFromANearlyFullDisk` | Evict required files | Mutation | `ArchiveFaultTest` |
| B4 | `SlowGatewayTest.gatewayThatRunsOnlyForMomentsIsRoutedAround` | End an outage at any service | Mutation, simulation | `SlowHostTest` |
| B5 | `ReadingRetentionTest`, `HiddenReasonCodeTest` | Hold no early message; send 0x90 and 0x99 in a PUBACK | Mutation | `MeteringSystemTest` |
| B6 | `FairQueryQueueTest` | Use one queue | Mutation | `QueryFairnessTest` |
| B7 | `GatewayConnectionTest.stopsTheNodeAfterAnExceptionThatIsNotTheClientsFault` | Close only the connection | Mutation | None |
| B8 | `NodeContextTest`, `GoldenFormatTest` | Derive ids from class names; swap two fields | Mutation | None |
| B9 | `BootClockTest` | Ignore suspended time in the clock; use `System.nanoTime` in the environment | Mutation | None |
| B10 | `NodeContextTest.closesALinkWhenItsCertificateExpires` | Ignore expiry | Mutation | `NodeIdentityTest` |
| B11 | `BookingTest.refusesInstructionThatCeaseOfEqualIssueTimeOvertook` | Ignore overtakes | Mutation | None |
| B12 | `BookingTest.ceaseSkipsOnlyRegionWithLaterInstruction` | Refuse the whole cease | Mutation | `BookingScheduleTest` |
| B13 | `CommandSequenceTest` | Move a retired battery | Mutation | None |
| B14 | `DeliveryCollectorTest`, `SizeLimitsTest`, `MaskCodecTest`, `AdministrationTest` | Remove each of the five bounds | Mutation | None |
| B15 | `FullDiskTest` | Admit nothing to the reserve | Mutation | None |
| B16 | `RestoreTest` | Ignore archived snapshots | Mutation | `RestoreTest` |
| B17 | `RevocationsTest` | Ignore revoked identities | Mutation | `NodeIdentityTest` |

## Tests that survived a mutation

Each was strengthened, and now fails.

| Row | Weakness |
|---|---|
| A8 | The pause test required a cut above index 0, which the previous seal's cut already was. It now requires no seal before the shard resumes. |
| B8 | Nothing compared a frame's id with the declared one. |
| B9 | The clock was tested, but not that the environment uses it. Without time namespaces the test cannot detect either mutation. |
