# Importing an edited `fleet list` undid an acknowledged move

**Found by.** A model that tested the clients.

**Symptom.** A battery was moved. In the same period another battery's row was edited in the list, and the list was imported. The first battery stayed in its old region.

**Cause.** Queries gave only the present region, while an import compares rows with the planned one.

**Fix.** The API gives `next_region_id`, and the list prints that as `region_id`.

**Cost.** A new member of the answer, and of a message in format version 3.

**Test.** `FleetImportTest.importingTheListKeepsAPlannedMove`.
