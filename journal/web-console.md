# The web console

The api nodes must serve browsers, which have no client certificate, without weakening or slowing the port
that carries instructions. Only the chosen options were built; the others were rejected by reasoning.

## Where it listens

| Option | For | Against |
|---|---|---|
| The operator's port, with the certificate made optional | No new port | Anonymous peers reach the HTTP parser and the thread that answers instructions. A route without its check is open to all. |
| **A separate port and HTTP thread** | The operator's port still fails the handshake without a certificate, and a firewall can treat the two differently | One more port. It came out of the api nodes' range, so their limit fell from 10 to 7. |

The first was the plan until the code showed that one thread serves every instruction.

## Login

| Option | Verdict |
|---|---|
| Import the certificate into the browser | Puts a key that can dispatch anything into the browser's store |
| Passwords or OpenID Connect | A second identity system with its own revocation, or an outside service |
| Signed, stateless link and cookie | Survives a restart, but a link can be replayed and a logout cannot be enforced without state |
| **Random tokens in the api node's memory** | Single use and logout are one map removal each, and there is no key to rotate. A restart logs everyone out. |

`SameSite=Strict` is not enough against forged requests, because another port of the same host counts as the
same site. Each POST therefore also needs a custom header.

## Load on dispatch

A fleet query visits every battery on the leader's thread. Letting each browser poll the operator API would
multiply that by the number of tabs, and sampling always would cost every cluster something. An api node
therefore takes one sample a second for all its browsers, and only while one has watched in the last 10
minutes. The price is a chart that starts empty.

Measured in one run of `rubicell-benchmarks/src/main/python/console_benchmark.py DIR
--batteries-per-connection 100 --no-link-delay`: 180,000 batteries behind hubs, 2,000 instructions a minute,
TLS, 30 s periods, one headless Chromium, all on one shared 32-core machine at load 19 to 25. Each figure is
a 15 s window. The last two rows alternated; the first came before them, because sampling outlasts a browser.

| Window | Mean acknowledgement in the api nodes, ms | Leader's node thread, ms of CPU a second | Serving api node's node thread |
|---|---|---|---|
| Before login | 18.5, 16.1, 17.3 | 209, 208, 191 | 30, 28, 24 |
| Control room | 22.2, 14.5, 8.0 | 189, 189, 184 | 31, 24, 25 |
| Drill-down | 27.8, 8.7, 8.3 | 181, 189, 187 | 35, 32, 31 |

The leader's cost is below the noise. A drill-down adds about 0.1 s to the api node's thread, through which
the bundle's chunks pass. The two windows after the first login were the slowest, and the last three the
fastest. Other work on the machine or cold console code could explain the former; this run cannot tell them
apart, and says nothing about p99. At 18,000 batteries the means fell from 63 to 8 ms as the machine quietened,
with the console open at the fast end.

| In the browser, 180,000 batteries | Three windows, ms |
|---|---|
| Control room refresh (60 to 62 kB, as at 18,000), median and maximum | 12/29, 10/31, 8/9 |
| Open a statement | 123, 59, 40 |
| List a region's batteries from the fleet's CSV file | 578, 345, 352 |
| Sort them | 48, 21, 34 |
| A battery's readings: bundle copy, JVM start and replay | 3222, 2321, 2362 |

## Drill-down

Regions, instruction lines and battery totals are in the published files, so the browser pages through them
itself: a 14 MB statement of 60,000 instructions was parsed and shown in 133 ms (one run).
Anything deeper needs a replay. In a settler that would compete with the next statement, and in the
api node's heap its garbage collection would delay instructions. It runs as `explain` in a child process under
`nice`, which also makes the timeout a kill. With the child's options (2 cores, 2 GiB), a synthetic half hour
of 324,000,000 readings took 8.6, 9.4 and 9.3 s; copying its 881 MB bundle was not timed. An index by battery
would be faster, but is a second format to keep right.

## Chart library

uPlot draws time series on a canvas and runs under a policy with neither inline styles nor HTML parsing.
The DOM is built by a few functions of our own, since a framework would bring a build step.

## Found on the way

| Finding | Found by | Result |
|---|---|---|
| A restarted api node served statements before it had loaded the revocations | Reading the code while designing the login | It answers 503 until a leader has reported |
| Two 5 kW simulated batteries metered 12.4 kW after a gateway pause | The chart in a test screenshot | The battery's clock had stepped back; fixed, see [bugs/collected-gateway.md](bugs/collected-gateway.md) |
| One simulated hub of 36 never stayed connected | "500 silent" in a benchmark screenshot | Reported: `NegativeArraySizeException` in the fleet simulator |
| A simulated fleet told 3 kW first metered 4.5 kW | The chart in a test screenshot | The first reading covered up to 2 s; see [bugs/collected-gateway.md](bugs/collected-gateway.md) |
| The latency panel counted 4,000 a minute at 2,000 instructions a minute | A benchmark screenshot | The operator client sends each to two api nodes, so the label says "answers" |
| Under load every visible instruction was still `pending` | The same screenshot | *Pause list* and the search by id |

## Wrong figures (rows F1 to F12)

The twelve rows had four roots.

| Root | Rows | Mechanism |
|---|---|---|
| No data was shown as zero, and acceptance as success | F1, F4, F5 | The leader reports how many batteries `metered_w` covers. The cease dialog follows delivery. Headroom uses delivered power. |
| State lived in module variables and one shared dialog | F2, F3, F7, F10 | The URL is the only store of the view, and every poll renders from it. Each cease is an object with its own dialog. |
| A total or file came from another source than the figure beside it | F9, F10 | CSV is written from the table's rows. Totals come from the day's listing. |
| The page showed the API's numbers, not their meaning | F6, F8, F11, F12 | Shares of needed setpoints, the instruction's state, and a correction's cause |

| Decision | Options | Choice |
|---|---|---|
| A cease fails after its dialog was closed | Reopen the dialog; a banner | A banner. A reopened dialog puts *Retry* for region A under a pointer that was about to confirm region B. |
| A refusal's regions | A new entry type; memory in the api node; the entry's `detail` | `detail` ends with them, and one class writes and parses that suffix. A new type would change both verifiers for a field that settles nothing, and memory would cover one node until its restart. |
| The fleet's schedule | Every browser asks for every region; a new fleet query; the shared sampler asks for eight regions a second | The sampler. 40 regions take 5 s, and the cost does not grow with browsers or regions. |
| Day totals with short periods | Sum the visible page (the fault); list the whole day | The whole day, in a poller that runs at most 10% of the time. The total states its time, because it can lag the grid. A day of half hours needs no extra request. |
| Worst region first | Sort by error; ignore errors within 5% and hold the order under the pointer | The latter, so that meter noise does not reorder rows |
| Instructions under `gb-balancing` | Add them to the statement; replay | Replay, through `explain --region`. Statement bytes are frozen. |

Since a split uses only the batteries that it needs, a small instruction has mostly `idle` setpoints. "1% applied" would read
as a failure, so idle setpoints are in no share.

Screenshots showed three relatives that no assertion had. The chart drew a straight line across a pause of the api node. A
row said "shortfall 0 W" beside a region's 3 kW, because `max_shortfall_w` is about allocation and `shortfall_w` is now
about readings. The sticky banner covered the cease button when the browser scrolled to it. Reading `JournalClock` showed a fourth:
a cease was dated by the api node's wall clock, which journal time no longer follows, so a wrong clock would have refused every cease.

A real clock-change day took several attempts. Setting the clock offset after the nodes had started did nothing, because journal time
ignores steps. An initial offset in the admin server did nothing either. The guess that `settlement_start` was the cause was wrong: the
role starts before the admin server. The test now creates a cluster on the Friday before the change, kills it, and starts it again on the Monday.

One run of `console_benchmark.py DIR --scale 0.02 --instructions-per-minute 600` (3,600 batteries, 40 regions, 8 contended
cores) put the leader's thread at 129, 148 and 145 ms a second before login, and at 142, 138 and 151 with the control room and its
schedule queries. A refresh grew from about 60 kB to between 113 and 129 kB. At that rate most regions have changed level within the lag
of their readings, so most show a shortfall at any moment. Comparing readings with the level of their own second would
fix that, and was not done.
