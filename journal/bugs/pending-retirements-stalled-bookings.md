# Pending retirements made a fleet-wide booking stall the leader

- **Found by:** a model acting as a tester.
- **Symptom:** with one pending retirement in each of 1,000 regions, a booking got 504, and other instructions failed for 7 s.
- **Cause:** `Fleet.listSourceIndexes` returned every region with any planned change, so a booking projected each pair of regions.
- **Fix:** the fleet counts planned moves by destination and source.
- **Test:** `FleetTest`.
