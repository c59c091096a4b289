# `audit --ruleset` did not check the periods that were already verified

**Found by.** A model that tested the tools of operators and auditors, by reading.

**Symptom.** An auditor who pinned rulesets later got no alarm for a verified period under another one.

**Cause.** Only the verification of a bundle compared the ruleset, and the state did not record it.

**Fix.** The state has each period's ruleset digest, and one that is not pinned raises `difference`. For a state of an earlier release, the audit downloads each statement once and checks it against the verified digest.

**Cost.** An auditor must keep the digests of ended rulesets on the command line.

**Test.** `AuditRulesetTest`.
