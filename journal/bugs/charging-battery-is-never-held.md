# An empty battery that charged itself was never held

- **Found by:** a model acting as a tester.
- **Symptom:** an offered and accepted level of 70 kW gave 64 kW, because two empty batteries went on charging at 3 kW each.
- **Cause:** an offer assumes that every available battery is held. A split held idle batteries only if the region's mean own use opposed the level.
- **Fix:** when the remainder exceeds what the batteries can carry to its end, the split holds each battery whose own value opposes it. A home that begins to do so at the capacity causes a re-split.
- **Result:** in random regions of 2 to 11 batteries with mixed homes and charges, none of 1,175 accepted levels was missed. Before, 11 of 1,164 were.
- **Tests:** `OpposedHomesTest.holdsBatteriesThatChargeThemselvesWhenTheOthersAreAtTheirCapacity` and `holdsAnEmptyBatteryThatBeginsToChargeItself`.
