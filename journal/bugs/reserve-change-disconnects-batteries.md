# A change of reserves took a region offline

**Found by** a model that tested fleet imports under dispatch.

**Symptom.** During an import of new reserves, 3 of 60 feasible instructions were refused, and a region with a level of 40 kW ran at 15 to 55 kW.

**Cause.** A gateway closed the session of every changed battery, only to look its enrolment up again.

**Fix.** The update that carries the change also carries the new enrolments, and the gateway keeps a session unless its region, hub or retirement has changed.

**Rejected without trying.** A lookup in the background would leave a time in which the gateway finally refuses readings by the old rating.

**Cost.** Every gateway gets every changed enrolment, at most 50,000 in an update. The sessions of any further ones are closed as before.

**Test.** `EnrolmentChangeTest.ratingChangeKeepsTheSessionAndUpdatesItsChargeLevel`.
