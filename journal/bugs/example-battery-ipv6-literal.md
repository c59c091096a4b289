# The example battery could not reach `[::1]:7362`

**Found by** a model acting as a tester.

**Symptom and cause.** `examples/battery.py` kept the brackets in the host name, and retried its look-up indefinitely.

**Fix.** It removes them.

**Test.** `ExampleHandshakeTest.leavesAGatewayThatNeverAnswersItsHandshake`, with a bracketed address.
