# A moved api node signed with its replaced key

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** an api node that moved, had its receipt key rotated, and moved again, signed with the old key.
- **Cause:** every trusted key was copied from every former directory under its file name. Successive receipt keys share one name, so the oldest directory won.
- **Fix:** each name gets the newest key that has had it, by the order of the trust file. A next key that a later activation has passed is dropped.
- **Tests:** `ClusterInitializerTest.movesAnApiNodeWithItsCurrentAndItsNextKey`.
