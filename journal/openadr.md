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
- **At most 32 targets are polled at once.** Without that bound, 330 targets used all 256 connections that an api node allows an identity, and locked out other users of that certificate.

## Measured

One run against go-openadr 0.17 with 330 regions and 2,000 events a minute, on a heavily loaded machine. The time is from the operator's `POST /events` to the cluster's acknowledgement,
so it includes the server's own delivery of the webhook. The aim of at most 50 ms more than the direct API at p99 is not shown.

| | p50 | p99 |
|---|---|---|
| Through OpenADR | 29 ms | 85 ms |
| Direct API, at the same time | 9 ms | 24 ms |

`rubicell-benchmarks/src/main/python/operator_benchmark.py` measures from the webhook's arrival, with two instances. With them and the whole cluster on 4 cores of a busy machine, the median was at most 150 ms and p99 between 1 and 5 s,
against 18 and 112 ms directly. The aim is still not shown. Those cores were saturated: the server took 0.8 of one, and the instances 0.3 and 1.0. They ran with ZGC and lower compile thresholds, which showed no gain and were not kept.

## Rejected

- **A state file, or a leader among the instances:** either needs its own recovery, and the journal already has every outcome.
- **The modification time in the id:** any edit would rebook every interval, and undo a cease.
- **A generated model:** the generator needs the contract at build time, and that is another project's file. No maintained Java library for version 3.1 was found. Jackson binds records that have the contract's names instead.
- **Jackson's tree, and a form request by hand,** which came first. The tree read a `priority` of the wrong type as 0, the highest. Nimbus now builds and parses the token request, but the client sends it, so that a 429 pauses it too.
- **The JDK's HTTP server:** it needs a key store, and cannot renew a certificate. Vert.x was already a dependency.
- **One port for the webhook and the metrics:** with TLS in the process, no proxy hides `/metrics` from the internet.
- **Acting on the schedule of the last poll:** it would save a request, but could displace what another caller has booked since.

## Not done

MQTT notifications, relative setpoints, and targets over several regions. The test server checks the contract only where `shared/data` has it.
