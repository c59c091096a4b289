# One fleet change during a failover disconnected every battery

**Found by** a model that checked clients' histories under faults.

**Symptom.** The dispatch leader was killed as one battery's move took effect. All 60 unchanged batteries were disconnected, and feasible instructions were refused.

**Cause.** A new feed listed the fleet changes after index 0. After 256 changes, or a start from a snapshot, that list is unknown, which means all batteries.
The same list stopped batteries again that had moved long before, and a gateway that had been silent for 6 s got it too.

**Fix.** A feed starts at the last fleet change. A gateway that lacks it reports a gap with its applied index, and gets the changes after that.

**Cost.** One more round trip before the first grant of such a gateway. One that really has missed changes that the leader no longer lists still drops all its sessions.

**Test.** `EnrolmentChangeTest.changeDuringFailoverDropsOnlyTheSessionOfItsBattery`.
