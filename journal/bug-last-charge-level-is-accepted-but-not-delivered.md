# The energy of the last charge level is accepted, but not delivered (open)

- **Found by** a model that reviewed a changed test, and ran its original scenario to the end in the simulated cluster.
- **Symptom.** Ten batteries of 16,000 Wh held 1,500 Wh each. A profile of 9,000 Wh was accepted, and all stopped at 999 Wh, after 10 of its 16.5 hours. A constant instruction and an import also stop early.
- **Cause.** Acceptance counts `n/16` of the capacity at charge level `n`, but a battery has no capacity at level 0. It can move only between `(n - 1)/16` and `n/16`.
- **Attempt.** Counting one level less at acceptance and in bookings, but not in re-splits, made the test's assertion hold. It was undone, because it changes the documented formula:
  a half-charged fleet offers 12.5% less energy, and a battery under 2/16 takes no new instruction. 15 other test cases rely on the present capacities.
  Letting a battery run on at level 0 would break the promise that it exports nothing there.
- **Test.** `UsableEnergyTest.deliversAllTheEnergyThatItAccepts`, which is expected to fail.
