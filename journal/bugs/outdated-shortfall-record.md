# A region at its capacity kept an outdated shortfall

- **Found by:** the simulation. At `051232b3`, seed 9 ended with setpoints of 369 W where its check expected 366 W. Homes gave the rest of the level of 1,234 W, so the output was right.
- **Symptom:** a region whose only battery had moved away kept that home's 3 W in `released_w`, and so a journaled shortfall of 3 W. With larger homes, `max_shortfall_w` was 500 W for a true 1,500 W.
- **Cause:** `TrimController` kept its estimates while no battery reported, even if none was left. And a re-split followed only a change of the setpoints, which a region at its capacity does not have.
- **Fix:** the estimates outlast a gap in the reports only while a battery is connected. A journaled `released_w` that is off by over 0.5% of the level causes a re-split after 2 s.
- **Cost:** a region at its capacity is re-split for its homes' changes, as any other is.
- **Tests:** `ShortfallRecordTest`.
