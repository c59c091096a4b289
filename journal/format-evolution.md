# Format evolution: versions on components instead of tags

## Problem

A message's id was the CRC-32C of its class name, and its fields were positional. Reading the code showed three
consequences. A rename made old and new nodes drop each other's messages, with one line at debug level. A new field
needed a new link version, and so an upgrade that stops all nodes. And a snapshot could not gain state without a
copy of every enclosing record for the old layout.

## Options

Only the last was built, so the others have no timings.

| Option | For | Against |
|---|---|---|
| A tag and length for each field, as in Protocol Buffers | No negotiation | Several encodings of one value, so hashed payloads need a second codec. Existing snapshots have no tags. A branch for each field. |
| A length before each record, with new fields last | Small change | Existing snapshots have no lengths, so they need a versioned decoder anyway. It does not cover subtypes. |
| A copy of each record for each version | Explicit | One new field four levels deep copies four records. |
| `@Since` and `@RemovedIn` on components, and a generated codec for each version | Existing bytes are version 1 as they are. The generated code has no test of the version. | Both ends must know the version before they send. |

The generator emits the same instructions as before for a record without annotations. A frame is still 8 bytes longer
than its record, and a message costs one more array read to find its codec.

## Decisions

- **A link waits for the peer's hello.** Sending at the lowest version until the answer arrives would save one round trip
  for each connection. But a peer may already have retired that version, and the answer is also how a replaced machine
  learns why it is refused ([node-identity.md](node-identity.md)). Links are opened ahead of a failover.
- **An absent component is its zero value**, found by decoding zero bytes with the component's own codec. A default
  in the annotation would need a small language for nested records; `Optional` covers the other cases.
- **Entries and snapshots are written in the version that every peer must have.** The alternative is a journaled
  activation once all nodes have announced a version. It makes one upgrade out of two, but it needs state in every
  journal and a rule for nodes that are down, and until a third version exists none of it could run. The hello already
  carries what a later release needs to add it.
- **Golden files are generated once for each version, and only read afterwards.** A first design compared the current
  schema with one listing, which every addition would have had to edit. Each line also holds a description with the
  component names, because bytes alone do not notice that two `long` components have changed places.

## What failed

The sample generator retried random arguments until a constructor accepted them, and did so again for each nested
record on each retry. It did not finish `DispatchCall` in ten minutes. It now reuses the numbers that a type last accepted.
