# A small region swung around its level

- **Found by:** a model acting as a tester.
- **Symptom:** two homes of 2,500 W and -2,500 W, the first with a nearly empty battery, gave -6,000 W and 4,000 W in turn for a level of -1,000 W.
- **Cause:** holding either battery reversed the remainder, so that the next draft used the other. After two such exchanges, `HeldBatteries` returned a draft whose `released_w` belonged to the other battery.
- **Fix:** after two exchanges the held set only grows, and a draft is returned only with the released output of its own set.
- **Test:** `OpposedHomesTest.holdsALevelBetweenTwoHomesWhoseBatteriesServeOneDirectionEach`.
