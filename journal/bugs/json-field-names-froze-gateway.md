# Unknown JSON field names froze a gateway

**Found by** a model that tested readings.

**Symptom.** One battery sent 2,000 different field names of 49,000 characters, and then 1,000 short ones. Another battery's PINGREQ waited 18 s.

**Cause.** Jackson keeps up to 6,000 field names in a table that all parsers of a factory share, also those of rejected payloads, and each
parser that meets a new name copies the table: here 100 MB, on the node thread.

**Fix.** The battery payload's parser does not canonicalize names, so connections share no state. The api node's request parser and the ruleset
parser had the same table. They limit a name to 256 bytes instead, because the parser without canonicalization replaces invalid UTF-8 silently.
That is harmless only in a battery's payload, whose strings must be ASCII.

**Cost.** JSON reports are decoded through a character reader. The difference was not measured.

**Tests.** `PayloadTest.retainsNoFieldNameOfARejectedPayload`, `CanonicalJsonLimitTest`.
