# A late or wrong import of `hub_id` destroyed readings

**Symptom.** A battery moved to another hub, and the import followed an hour later. That hour was refused as `other_hub`, and the hub deleted it.
A mistyped `hub_id` did the same to the true hub, as `after_hub_change`.

**Cause.** The gateway took the time of an import for the time of the move, and the history for a fact that cannot change. It is only the operator's latest statement.

| Option | Result |
|---|---|
| A column `hub_since` that rewrites the history | Exact, but every late import needs a second, correct statement. Until then the readings wait. It needs an entry type, and a stale value in a master file rewrites good history. |
| Journal foreign readings without counting them | Nothing waits, but any hub can fill a shard, and the shard needs a second store that a fleet change releases. |
| Count them at the rank of early readings | Nothing waits, but a hub that lost a battery could fill its gaps for good. |
| Refuse finally after a week | Still loses readings, and ends no blockage in the first week. |
| **A hub may report up to the end of the last time that it had the battery, and keeps any other reading** | Chosen. Importing the right `hub_id` repairs a late and a wrong import, with no new field. |

**Fix.** Both refusals are deleted. Such a reading is treated like one of an unknown battery. An attached battery needs no check at all.
The first fix also held the readings of a retired battery, whose hub can no longer change. A trial on a cluster found that, and they are now refused.
`messages_not_enrolled` and an alert tell the administrator, who does not see the hub's `error`.

**Cost.** A battery's new hub can report seconds from before it had the battery, unless they are already committed. It can already report any value for the present.
After an early import, the old hub's last readings wait until it is given the battery once more. If that hub hides reason codes, they occupy its library's window
[meanwhile](../named-readings.md#pubacks).

**Tests.** `HubReadingTest.commitsTheKeptReadingsOfTheNewHubAfterALateImport` and `commitsTheWithheldReadingsOnceAWrongImportIsCorrected` failed first.
`takesNoSecondAfterTheBatteryLeftTheHub` and `takesNoSecondFromAHubThatNeverHadTheBattery` replace the test of exact seconds.
