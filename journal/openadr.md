# The OpenADR client

## The problem

An OpenADR event is a document that is replaced or deleted, and a lower priority resumes. A Rubicell instruction is an immutable command, and never resumes. Two
instances must bridge these without duplicates, and without undoing a control room's cease.

## The design

**The client stores nothing.** For each target it reads the cluster, then the server, computes the effective schedule, and submits the difference until there is none.
A webhook only starts that loop early, so lost, repeated and reordered notifications do not matter.

- **Ids carry the state.** An id is a hash of the event, region, interval and power, followed by a counter. The cluster's first outcome for an id stands, so instances race harmlessly. The
  earlier ids of a hash tell whether that interval was refused, or ended by someone else, which is final, or by the client itself, which allows a resumption.
- **The cluster is read first.** Whatever another instance has done is then for events no newer than those read next. An instance can still act on events that change after its read; its next round corrects that.
- **Pages overlap by one event.** With offsets, a deletion hides an event, and its bookings would be cancelled. A changed overlap restarts the list.
- **A running instruction is displaced, not cancelled,** so batteries do not stop in between. Future ones are cancelled first, which frees their energy.
- **At most 32 targets are polled at once for notifications, and 8 more periodically.** Without that bound, 330 targets used all 256 connections that an api node allows an identity, and locked out other users of that certificate.

## Measured

`rubicell-benchmarks/src/main/python/operator_benchmark.py` runs go-openadr 0.17, two instances and a cluster with 330 regions. It posts 2,000 events a minute, and as many instructions directly. An event's time is from the
operator's `POST /events` until the first instance logs its acknowledgement, so it also includes the server's delivery of the webhook, and no event is left out. These runs had 16 cores of a busy machine. Times are in ms.

| | First 20 s: p99, and direct | Afterwards: p50, and direct | Afterwards: p99, and direct | CPU seconds of an instance in the first 20 s, with its start | Resident memory |
|---|---|---|---|---|---|
| Before | 486, 51 | 13, 3 | 33, 10 | 24 | 830 MB |
| After | 73, 26 | 13, 3 | 19, 6 | 12 | 205 MB |
| After, again | 108, 29 | 14, 3 | 40, 14 | 12 | 200 MB |

So a running client adds 13 to 26 ms at p99, within the aim of 50 ms. Earlier runs with everything on 4 saturated cores had a p99 of 0.25 to over 5 s. Three changes were measured together:

- **No optimizing compiler.** It was 48% of the first minute's profile. A young generation of 32 MB and a larger metaspace also remove collections of 24 to 57 ms.
- **Notifications have their own permits.** At the start, they waited behind the first polls of all 300 targets.
- **An example event is planned at the start,** beside the opening of the ports.

An event costs two sequential reads and the submission. The server's share grows with its stored events, which it scans for each list, and a remote server adds one round trip.

## Rejected

- **A state file, or a leader among the instances:** either needs its own recovery, and the journal already has every outcome.
- **The modification time in the id:** any edit would rebook every interval, and undo a cease.
- **A generated model:** the generator needs the contract at build time, and that is another project's file. No maintained Java library for version 3.1 was found. Jackson binds records that have the contract's names instead.
- **Jackson's tree, and a form request by hand,** which came first. The tree read a `priority` of the wrong type as 0, the highest. Nimbus now builds and parses the token request, but the client sends it, so that a 429 pauses it too.
- **The JDK's HTTP server:** it needs a key store, and cannot renew a certificate. Vert.x was already a dependency.
- **One port for the webhook and the metrics:** with TLS in the process, no proxy hides `/metrics` from the internet.
- **Acting on a notification's content:** it would save the round trip to the server, but a late or repeated notification would then run a replaced event until the next round.
- **Acting on the schedule of the last poll:** it would save a request, but could displace what another caller has booked since.

## Not done

MQTT notifications, relative setpoints, and targets over several regions. The test server checks the contract only where `shared/data` has it.
