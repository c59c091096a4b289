# The automatic `pay-as-instructed/3` ended a ruleset that was published after it

**Found by** a model that tested [the automatic upgrade](upgraded-cluster-pays-reversals.md), before its release.

**Symptom.** The leader had journaled `/3` for a period after a booking. The booking was ceased, and the administrator published `gb-balancing/2` from the next
period. Eight periods later, statements went to `pay-as-instructed/3`.

**Cause.** The leader looked for an administrator's ruleset only when it appended the upgrade.

**Fix.** Before an earlier ruleset, the leader journals a withdrawal of its own. If an instruction was accepted under that upgrade, the ruleset can start only after it.
Refusing the ruleset was rejected, because the administrator cannot withdraw the upgrade.

**Cost.** One more entry.

**Tests.** `RulesetUpgradeTest.yieldsToAnEarlierRulesetThatIsPublishedAfterIt`, which failed before, and `staysForTheInstructionsThatWereAcceptedUnderIt`.
