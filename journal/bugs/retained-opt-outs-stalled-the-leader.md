# An import of opt-outs stalled the leader once others were retained

- **Found by:** a model acting as a tester.
- **Symptom:** beside 100,000 retained opt-outs, an import of 50,000 took up to 26 s, and another region's instructions 1 to 3 s.
- **Cause:** after each of the 100 parts, the leader and every replica derived each named region again, by a search of its batteries. The leader's time slice did not count that work.
  A page of a region's list also sorted all of its restrictions, and 500 restrictions expired with each entry however many batteries they named.
- **Fix:** `RestrictionIndex` keeps each region's restrictions in place. The enforcer counts what it derives, and work beyond one time slice delays the next. A page selects only its own rows, and expiry counts battery ids.
- **Test:** `RestrictionLedgerTest`.
