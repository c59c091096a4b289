# OpenADR booked later intervals first after an `out_of_order`

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** With an operator's clock 0.3 s ahead, up to 16 of 40 feasible hours were refused for good.
- **Cause:** After an `out_of_order`, the round went on with later intervals, whose energy depends on the earlier ones.
- **Fix:** That booking is repeated, or the round ends, with the [fix for outdated views](openadr-displaces-direct-instruction.md).
- **Tests:** None of its own. The tester's script passes.
