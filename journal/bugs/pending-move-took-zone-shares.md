# One pending move gave a limited zone 0 W

- **Found by:** a model acting as a tester.
- **Symptom:** a battery was imported into a zone of another region, and the zone got its first limit before the next period. Its own batteries had 0 W for up to 30 minutes.
- **Cause:** the zone had two regions meanwhile, and the one that the leader visited first took all shares.
- **Fix:** `ShareLender.selectOwner` gives new shares to the zone's planned region, unless that has none of its batteries yet.
- **Test:** `RestrictionTest.givesTheSharesToTheZonesOwnRegionDuringAPendingMove`.
