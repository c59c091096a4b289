# An offer ignored the homes of offline batteries

- **Found by:** `ReferenceFleetTest`, which a model wrote.
- **Symptom:** with two of twelve batteries offline, booked imports got 93% to 96%, without an `at_risk` event.
- **Cause:** the split and the statement count an offline home's last use, so the others must import that too. Offers and the projection left it out.
- **Fix:** it lowers the capacity in the other direction, to 0 W at the least, and still adds none in its own.
- **Tests:** `OfflineHomesTest.deductsTheHomeOfAnOfflineBatteryFromTheOtherDirection`.
