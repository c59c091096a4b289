# A hold of 0 W hid an instruction's unsent power

**Symptom.** The history checker found an instruction whose only two batteries with power were on a paused gateway. Two others confirmed their holds of 0 W, and the feed had no `unsent` or `unconfirmed` event.

**Cause.** A confirmed hold counted as power, since it changes a home's output.

**Fix.** It counts only if the split has no power at all, as when holding the homes is what reaches the level. A stop still needs every held battery. `InstructionProgressTest` covers the first rule.
