# Node messages: one record codec instead of SBE

## Problem

Five roles exchange some dozens of message types, and snapshots and entry payloads need an encoding too. The
starting design named SBE with Agrona.

## Options

| Option | For | Against |
|---|---|---|
| SBE | No allocation, generated code | An XML schema and a mapping to records for each type, since the simulation delays and duplicates messages and so needs immutable values. Flyweights do not reject trailing or non-canonical bytes. |
| A hand-written codec per type | No reflection | Dozens of parsers to bound and fuzz |
| Jackson CBOR | A library | Several encodings of one value, which a hashed format cannot have. Arrays are read element by element. |
| One codec derived from record declarations | One parser, one paragraph of specification, exactly one encoding per value | Reflection and boxing on each field |

None of the alternatives was built or timed. The choice rests on rates: setpoints and readings travel as packed
columns inside a few thousand messages a second, and a column is one bulk copy, so the cost per field is not on the
path that scales with the fleet.

## Decisions that follow

- Recursive types are refused when the codec is built, so no input can nest deeply.
- A count is checked against the remaining bytes before anything is allocated.
- Reordering a record's components changes the format. Golden vectors and the stored fixtures catch that for stored
  data; for messages, the version in the link's first frame must be raised.
- A message's type id is the CRC-32C of its class name. A central numbered registry would have made the lowest module
  know every protocol. A collision fails at start-up.
- Each pair of nodes has two connections. With one, a heartbeat would wait behind a snapshot chunk.
- A reply uses the connection that the request came on. Replicas therefore need no address for a new gateway.
- Sending may drop. Every protocol has to survive loss anyway, and a link that never blocks or grows keeps a paused peer
  from affecting the sender.

## A guess that was partly wrong

"The cost per field is not on the path that scales" held at 180,000 batteries. With 110 gateways it did not: the
number of messages grows with the gateways, and reading and writing record components was 11 to 20% of the
samples on the dispatch replicas' node threads ([separate-machines.md](separate-machines.md)).

The codec now defines a hidden class for each record, with the same format. Processor time of the calling thread in a
fresh JVM, three alternating runs on a shared machine; the second column also has a faster check of UTF-8:

| | Reflection | Generated |
|---|---|---|
| Encoding and decoding a gateway report with 40 regions, warm | 6.3, 6.3, 6.2 us | 0.93, 0.85, 0.90 us |
| Decoding one enrolment row, warm | 204, 185, 201 ns | 191, 173, 148 ns |
| Decoding the first 180,000 rows | 167, 198, 198 ms | 80, 64, 82 ms |
| Creating and first using two codecs | 164, 153, 111 ms | 102, 92, 78 ms |
| Creating the codecs of all 27 entry types without using them | 25, 18, 22 ms | 108, 114, 93 ms |

Composed method handles were the first plan, and were not built. Reflection's slow first use already comes from the JVM
generating classes for method handles, and composing them would generate several more for each record.

The ids and the single link version above were later replaced; see [format-evolution.md](format-evolution.md).
