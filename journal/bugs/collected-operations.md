# Bugs found by following the guides

The guides were followed command by command on running clusters, from a clone and from the release archive, with
the mistakes that a new user makes. The test suite was green throughout: each bug lay between two tested parts.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| `cluster init` accepted `[archive] dir = ...` and other invalid keys. | Only the role that uses a table read it, at its start on another host. | `init` and `update` bind every table. | `UsageErrorTest` |
| By reading: `cluster update` distributed an edited `period_s`. | Nothing compared it with the previous value. | Fixed keys are compared with the newest host file. | `UsageErrorTest` |
| Nodes could not read a `cluster.toml` that root had copied. By reading: they would not retry after `chown`, nor for a renewed certificate. | They polled the modification time, which `chown` leaves alone. | They poll the status change time. | `NodeContextTest` |
| With an unwritable archive, `cluster status` showed only "ready", and the JSON only a path. | The table omitted failures, and the message of an `AccessDeniedException` is its path. | Failures follow the table, with the exception's type. | None; seen with a missing bucket |
| A missing S3 credentials file was reported as a failed invariant, with a stack trace. | Every exception from a role's start was treated alike. | Configuration errors exit with status 2. | `OperationsTest` |
| The query of `RubicellInstructionsNotJournaled` had no series. | A counter appeared at its first increment, which `increase()` cannot see, so a first short incident raised nothing. The old test compared only metric names. | The counters start at 0, and a real Prometheus must return a series for every query. | `OperationsTest` |
| By reading: `RubicellStatementLate` stayed silent with all settlers down. | `max()` of no series is empty. | `or vector(0)` | None |
| By reading: *Retry* of a cease failed after any outage longer than 5 s. | It repeated the original `issued_at`, which had expired. | A new cease follows a final refusal of the repeated one. | `ConsoleTest` |
| At peak, the console's 100 events span 3 s, and so did its list of refusals. | It was designed on a quiet cluster. | The page keeps refusals. | `ConsoleTest` |
| No command showed who made an administrative change. | `journal tail` printed headers, and replicas delete archived entries. | `journal tail --json`, `journal history` | `RestoreTest` |
| A battery that moved to an idle region exported 5 kW for 15 s more, unpaid, and an exclusion did not reach it. | The gateway only closed its session, and the new region had no setpoint to replace the old one. | The gateway ends the lease before it closes. | `BarrierTest`, `JournalAdmissionTest` |
| An import named the conflicts of one 2,000-row part only. | Staging stops at the first rejected part. | The other parts are checked with paced queries. | `OperatorApiTest` |

## Checked without finding a bug

- 258 variants of fleet, workload, price and baseline files as spreadsheets save them were accepted or refused with status 400,
  422 or 2. Accepted fleet and workload files gave the same rows; for the other two only acceptance was compared.
- A cluster archived to SeaweedFS. While the server was killed it kept publishing and deleted nothing. It then caught
  up, was restored from the bucket, dispatched the example battery under epoch 2, and its 46 statements verified.
- A copy of the example battery that confirms and meters 0 J was routed around, with 3,000 W of shortfall shown.

## Not checked

- No running systemd was available. The unit passes `systemd-analyze verify` and `systemctl enable`. Its `ExecStart`
  ran nine nodes as an unprivileged user, with an empty environment, a private `/tmp` and a read-only `/usr`.
- Neither Debian nor conda-forge packages Grafana, so the dashboard has never been rendered. It type-checks against
  the `Dashboard` type of `@grafana/schema` 11.6.
