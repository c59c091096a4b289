# Fuzzing

[The targets](../../docs/fuzzing.md) ran with Jazzer 0.30.0, one thread each, at low priority on an overloaded 32-core
virtual machine. The runs were short, so no finding is weak evidence.

| Target | Seconds | Inputs | Findings |
|---|---:|---:|---|
| `entries` | 61 | 7,421,583 | |
| `columns` | 61 | 3,328,163 | |
| `messages` | 61 | 4,459,333 | |
| `battery` | 61 | 3,291,295 | |
| `mqtt` | 151 | 1,372,918 | |
| `trust` | 212 | 4,123,275 | |
| `bundles` | 212 | 77,778 | |
| `journals` | 212 | 175,728 | |
| `verifiers` | 352 | 11,189 | |
| `snapshots` | 151 | 218,999 after the fix | One, within 3,000 inputs |

`ReadingSet.decode` trusted the array sizes in a metering snapshot. A large one exhausted the heap, and one just
past the end was padded with zeros. It now checks them. Snapshots are checksummed, so only a faulty writer could
have caused this.

## Design

- Mutating a bundle's files mostly exercises hash checks. `journals` mutates the entries and then computes the hashes
  and seals, so its inputs reach the registry and the algorithms.
- To show that `verifiers` can fail, the Python verifier was given back its first reading of market entries for
  unknown regions. The corpus of `journals` exposed it at once, and that input is kept.

## Mistakes in the targets

- The first `snapshots` target refused every dispatch seed, because its replica was not started, and would have
  passed for ever. The test that most seeds must be accepted caught it.
- `PathUtils.cleanDirectory` left empty subdirectories, which the Python verifier rightly reported as incomplete
  bundles.
- Jazzer's check of `Unsafe` accesses throws a `NullPointerException` while Netty initializes its default allocator on
  JDK 25. The script selects the unpooled allocator, so the default one is not fuzzed.
