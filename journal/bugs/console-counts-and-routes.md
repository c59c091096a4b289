# The console's counts, empty lists and links misled

- **Found by:** models acting as users, in Chromium.
- **Symptom:** After a cease, the dialog gave a power that no meter showed, counted idle batteries as confirmations, and spoke of a battery that had left when none had. One reused id gave two rows without a region. Without a quorum the lists said "No rows". A restriction was not found by its id. A table stayed filtered without `filter` in the URL, a link to another day's period showed today, and a selected period or booking opened below the window.
- **Cause:** Each text stated more than its data held. A conflict had no identity or regions, and the drill-down read the URL only when its path changed.
- **Fix:** The texts name the homes' part and the idle batteries, and a cease that only idle batteries show is red. A conflict has its request's digest and regions. Every navigation reads the URL again, and a period without a date selects its own day.
- **Tests:** `ConsoleLabelsTest`, `ConsoleFieldTest`, `ConsoleCalendarTest` and `ConsoleTest`, in Chromium. The scrolling after a click and the homes' part of the text have none.
