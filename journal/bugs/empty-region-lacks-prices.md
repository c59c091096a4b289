# A region without batteries refused every fleet-wide instruction

- **Found by** a model that tested the operator's tools.
- **Symptom.** A mistyped region was emptied, and a switch to `gb-balancing/2` succeeded without a warning. Every instruction for `*` then got `missing_prices`.
- **Cause.** Such an instruction needs the prices of all regions, but the check of the switch and the warnings skipped empty ones.
- **Fix.** Both include them.
- **Rejected.** Verifiers require a fleet-wide entry to list every region. Accepting it without the empty region's prices would fix its periods
  without any, although batteries may be enrolled there later.
- **Cost.** An empty region needs prices once. They carry forward.
- **Test.** `EmptyRegionTest`.
