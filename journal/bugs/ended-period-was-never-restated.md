# The import after a restore skipped the periods that had ended

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** after `restore --accept-gaps` had lost an import, the repeated import succeeded. A kept instruction that had ended stayed at 11 pence, where the imported price gives 100.
- **Cause:** the api node dropped the rows of ended periods, so the leader never [restated them](outdated-prices-after-a-gap.md). That fix's test bypassed the API.
- **Fix:** the leader's fleet status has the first period with unconfirmed prices, and the api node reads bid and offer prices from there.
- **Cost:** until every such period is imported, a file's ended periods after the first take one request each, and are listed as refused if they need no prices.
- **Test:** `MarketRoutesTest`.
