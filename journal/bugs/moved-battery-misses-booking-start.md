# A moved battery missed the start of a booking

**Found by** a model that checked the promises on a running cluster. It saw gaps of 0.6 to 1.2 s at a period's start.

**Cause.** A move ended the battery's session, and its new offset was `offline` until it had reconnected after its backoff.

**Failed attempts.** Each of these removes only one of the two delays. The figures are from the simulated cluster, for a booking of the region's whole capacity.

| Attempt | Milliseconds until the battery ran | Why |
|---|---|---|
| Reconnect without a backoff | 288, against 687 after a backoff of 500 | The booking's first re-split leaves out the offline battery, and the next follows 250 ms later |
| The new offset takes the old one's state | 240 to 1,346 for backoffs of 10 to 900, against 546 to 1,286 | The battery is still reconnecting |
| The session survives | 286 | As in the first row. The wrong guess was that the roster was late, and reporting it at once changed nothing |

**Fix.** The last two together. The update that announces a move holds the new enrolment. The gateway revokes the former region's setpoints, moves the session, and reports the new roster at once.
The replicas copy the battery's state and power limits to its new offset, and the leader then compares all rosters again, so that a battery that has just left becomes `offline`.
A battery whose status is overdue still loses its session, because its next one repeats the revocation.

**Cost.** A move of 50,000 batteries sends every gateway 50,000 enrolments. The leader builds that list once for all of them. A replica that replays a move from
before format version 6 shows a battery that never reconnected as available, until it leads.

**Tests.** The three tests of moves in `EnrolmentChangeTest`.
