# `"start_at": []` was accepted as an immediate instruction

- **Found by** a model that tested the clients.
- **Cause.** Generated clients send an unset array as `[]`, and `JsonFields.hasField` allowed that for every field. So `[]` also omitted `after`, `after_timeout_ms`,
  a cease's price, and the `until` of an exclusion, which then never ended.
- **Fix.** Only `regions` and `profile` may be unset in that way. Any other field is refused by name.
- **Cost.** None.
- **Test.** `InstructionParserTest`.
