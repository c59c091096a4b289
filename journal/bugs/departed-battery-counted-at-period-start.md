# Instructions were split over batteries that had just left

- **Found by** a model that checked clients' histories.
- **Symptom.** In the first 13 ms of a period, nine instructions for 18 kW were accepted in a region that had 10 kW left after a retirement.
- **Cause.** A change takes effect when the period's first entry is applied, and the leader splits from the applied state. Only booking starts waited for it.
- **Fix.** Instructions and re-splits of a region that has a due change wait too, also if the change itself is still being committed. Ceases and
  cancellations do not.
- **Cost.** Such an instruction, and those queued behind it, wait 5 ms or one commit for each 50,000 changed batteries.
- **Test.** `PeriodStartTest.refusesPowerOfABatteryThatHasJustRetired`.
