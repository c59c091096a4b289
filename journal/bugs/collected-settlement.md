# Bugs in settlement and its tools

| Bug | Found by | Fix |
|---|---|---|
| An error message in `Ruleset` was formatted in the default locale. | The architecture test | `Locale.ROOT`, in the verifier too |
| The synthetic journals left the period list of their seals empty. | The replay's check for hidden entries, on its first run | Record the period of every entry |
| The day replay deleted the first seal's registry file, which every later bundle needs. | The full-size run, at its fourth period. The test had only two. | Delete only payloads; the test has four periods. |
| That fix also deleted the spool's open payload files. | A small run | Match only sealed files |
| A ruleset, move or retirement just after a cut, with a backdated time, changed the corrections of the closed period. | Writing the [second verifier](../second-verifier.md) | Its period must be open by position, in settlers and verifiers. |
| A receipt counted as found if it carried the hash of any entry, even an empty consensus entry. | The same | Compare the type, instruction id and request digest. |
| The carried `period_seconds` was never compared with genesis. | Comparing the two verifiers' code | Compare them. |
| `verify` skipped an empty `<period>-r<revision>` directory in a span. | The same | That name makes it a bundle, which fails. |

## An altered instruction passed with its receipt

Both verifiers compared a receipt's request digest with the copy in the entry, and never with the entry's content. A
leader could journal another price under the true digest. The entry lacked two facts needed to recompute it: whether
the request named its regions, and a `start_at` that had already passed. Both are fields now, and both verifiers
rebuild the request of every entry that has a receipt. `ForgeryTest` has six alterations.

Nothing was released, so the golden bundles and the stored fixture were rewritten. In the eleven golden statements only
the members that hold hashes changed. Entries without a receipt are not checked: whoever alters the price can alter
the digest beside it.

## Settlers failed in catch-up

The early replay takes only entries from before its period's end. On a cluster that started after its first period
there were none, and it read the last of an empty list. Its own test had only live periods. The random journals, which
have catch-up seals, now run through it, and any failure in it falls back to the full replay.
