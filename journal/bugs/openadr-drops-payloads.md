# OpenADR dropped a payload without a refusal

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** a region's setpoint of 4 kW was booked beside a limit of 1 kW. Of two payloads of one type, the last applied. Export and import limits in overlapping intervals were refused.
- **Cause:** an interval needed only one supported payload, and overlaps were checked across types.
- **Fix:** a payload that asks for an action must be followed by one of the event's targets, and may occur once. Overlaps are checked for each type.
- **Tests:** `EventTest.dropsNoPayloadThatAsksForAnAction` and `refusesOverlapsOnlyWithinAPayloadType`.
