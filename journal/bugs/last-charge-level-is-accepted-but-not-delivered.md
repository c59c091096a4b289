# The energy of the last charge level was accepted, but not delivered

- **Found by** a model that reviewed a changed test, and ran its original scenario to the end in the simulated cluster.
- **Symptom.** Ten batteries of 16,000 Wh held 1,500 Wh each. A profile of 9,000 Wh was accepted, and all stopped at 999 Wh, after 10 of its 16.5 hours. A constant instruction and an import also stopped early.
- **Cause.** Acceptance counted `n/16` of the capacity at charge level `n`, but a battery has no capacity at level 0. It can move only between `(n - 1)/16` and `n/16`.
- **Fix.** Acceptance, bookings and capacity queries count `(n - 1)/16`, and likewise for import. A re-split stays within that energy if it can, and otherwise counts `n/16`,
  because a battery at level 1 must run on until it reaches level 0.
- **Cost.** Each battery offers 1/16 of its capacity less in each direction, which is 12.5% of a half-charged fleet's export. On average, half of that could have been delivered.
  A battery under 2/16 takes no new export, and one at 14/16 or more no new import. For that cost, the same change was once undone.
- **Failed attempt.** Counting `n/16` in every re-split. Under frequent instructions, running batteries then alternated between two capacities. Their short peaks were
  taken for a loss, and a lossless fleet ran 2% above its level.
- **Rejected.** Letting a battery run on at level 0 breaks the promise that it exports nothing there. A finer journaled state would halve the average cost, but needs
  another entry format and many more entries, and offers just as little at exactly half charge.
- **Second case.** A model that reviewed these tests booked a charge of 19 Wh for an empty battery of 160 Wh, and then all the export on offer, 17 Wh. The battery stopped at level 0, before the end.
  The projection took level 0 for level 1, and level 15 for 14. It now counts the first 1/16 that such a battery moves as unusable in the other direction.
  In a mixed region it assumes that these batteries move first, which can offer up to that much too little.
  On real processes, an empty battery of 40 kWh now offers 6.5 kWh after a booked charge of 10 kWh.
- **Test.** `UsableEnergyTest.deliversAllTheEnergyThatItAccepts` and `deliversAllTheEnergyThatAnEarlierBookingProvides`.
