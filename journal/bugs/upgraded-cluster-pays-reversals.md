# An upgraded cluster kept paying an idle fleet for reversals

**Found by.** The model that [added `pay-as-instructed/3`](idle-fleet-profits-from-reversals.md), which left it as a known issue.

**Symptom.** A cluster that format version 2 created paid an idle fleet 389 pence in 10 s after its upgrade, until its administrator published `/3`.

**Cause.** Only a new journal got the corrected algorithm.

**Fix.** The dispatch leader publishes `/3` with the parameters of the `/2` ruleset in force, from the first period that no accepted instruction covers
(`RulesetPlanner.findDueUpgrade`). It waits while any ruleset is pending, so that it never replaces an administrator's. It does nothing once the journal has had `/3`,
so an administrator who needs `/2` can publish it over the pending entry. A withdrawal is refused, because the state forgets it and the leader would publish again.

**Not chosen.**

- Refusing reversals under `/1` and `/2`. An immediate instruction starts within a second, so any ordinary reversal would be refused or delayed. Refusing only those from which
  an idle fleet profits is incomplete: a later cease, which cannot be refused, removes the non-delivery charge that made the reversal a loss.
- Upgrading `/1`. There a newer instruction erases all later bookings, and operators' programs may rely on that. Under `/3` those bookings would run.

**Later.** The leader now [leaves `/1` too](../measured-baseline.md#leaving-the-old-versions), and moves to the newest version. Only the periods of the instructions that were accepted before the upgrade keep a frozen algorithm.

**Cost.** Auditors of such a cluster need a verifier that knows `/3`, and must pin the new digest, from the upgrade on.

**Test.** `RulesetUpgradeTest`. On real processes, a cluster of `da58602` was upgraded with reversals booked: that period paid 389 pence under `/2`, and the same
reversals in a later period paid 0.
