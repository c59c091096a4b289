# The console trusted confirmations and one sample

**Found by.** A model that used the console with batteries that respond after 10 to 18 s.

| Symptom | Cause | Fix |
|---|---|---|
| A cease was green for 12 s while 80 kW was metered | The dialog read only the delivery counts. A confirmation says that a battery accepted 0 W, not that it has reached it | Green also needs the meters near 0 W |
| An old cease turned green again after a later instruction had ended | Its counts were taken for the present state | They count only until a later instruction runs. After that, only the end of all leases does |
| A cease whose batteries returned after their leases stayed red | The rule for ended leases also required one confirmation | Removed |
| A reload lost the refusals, and a region's instruction in force was in no list | Both came from the last 100 events, which at peak is 3 s | The tab stores its history. The instruction in force is fetched by its index |
| `id_conflict` never appeared | The journal has one outcome for each id, so it is no event | Each api node reports its last 20 |
| The totals did not warn of a shortfall, a shard without a quorum or a pending correction | The answers had all three, and the page did not read them | It does |

Keeping the refusals in the api node was rejected: it samples only while a browser watches, so it would need the same search of gaps as the page, and would still start empty.

The tolerance of the meters is 2% of the region's capacity. A fixed 0 W would never hold with meters that count whole watt-hours, each of which reports 3.6 kW for one second.

**Tests.** `ConsoleFieldTest`, in Chromium against a real cluster.
