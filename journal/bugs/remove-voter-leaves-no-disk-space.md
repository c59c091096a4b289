# `remove-voter` stopped dispatch beside a low disk

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** one of three voters was low on disk space, and another was removed. Every instruction was then refused.
- **Cause:** the removal counted each voter whose disk was not exhausted, but new work needs a majority whose disks are not low.
- **Fix:** while the present voters admit new work, a change waits until the new ones would too.
- **Tests:** `MembershipTest.voterIsNotRemovedWhileTheRestLackDiskSpace`.
