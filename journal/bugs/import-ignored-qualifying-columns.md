# A market import ignored the columns that qualify a row

**Found by** models that imported files in the forms that Elexon publishes.

**Symptoms.**

- A file of `MELS` rows made a 50 MW export limit the baseline. The default download of all four physical datasets was refused, as having two levels at one time.
- A baseline for settlement period 35, with times in British Summer Time and no offset, landed in period 37.
- A price file that was cut inside its last value imported 105 as 10, with exit status 0.

**Cause.** The import read only the columns that it needed, so `dataset`, and either the times or the settlement period, could say anything.

**Fix.** Only `PN` rows are baselines. A row's start time must lie in its settlement date and period, in all three kinds of file, and two names of one column must have one value.
A cut inside the last value cannot be detected, because many programs write no final line end. The answer to a market or fleet import therefore shows the last row of such a file.

| Rejected option | Why |
|---|---|
| Take the settlement period as the authority, and shift the times | Either column may be the wrong one. |
| Require `timeTo` in the half hour too | A typed row may name the period in which a longer level starts. `timeFrom` alone shows an hour's shift. |
| Refuse a file without a final line end | Such files are ordinary. |

**A wrong guess.** The first fix skipped every dataset but `PN`. A run over 74 variants of a sample showed that a stray full stop after `PN` then dropped its row silently.
Only Elexon's other datasets are now skipped, and any other name is an error.

**Check.** The real notifications and bid-offer pairs of 1 January 2022, and 54,912 system prices, pass the new checks. Each file parses in under 2 s in a cold JVM.

**Tests.** In `MarketCsvTest`: `readsOnlyPhysicalNotificationsAsBaselines`, `refusesTimesOutsideTheSettlementPeriodOfTheirRow`, `refusesTwoNamesOfAColumnWithDifferentValues` and
`showsTheLastRowOfACsvFileWithoutAFinalLineEnd`.
