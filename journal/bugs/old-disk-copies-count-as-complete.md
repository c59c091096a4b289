# A restore from old copies of disks reported `complete`

- **Found by** a model that abandoned a restore as the guide describes, and later restored again.
- **Symptom.** The second restore had lost 5 acknowledged instructions, but reported `complete`, and the feed accepted positions whose indexes were reused.
- **Cause.** The disks that the first restore had collected were still in the cluster directory. They counted as a member of every majority, although their logs ended before the last signed seal.
- **Fix.** `complete` needs one such log that reaches that seal's cut, as some member of every majority does. The guide now takes the copy of the directory before the disks are collected.
  Old copies that reach the last seal cannot be told from current ones, so the guide still states that assumption.
- **Test.** `ClusterRestorerTest.isCompleteOnlyIfASurvivingLogReachesTheLastSeal`.
