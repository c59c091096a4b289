# Can a client's input stop a gateway? Not reproduced

**Found by** a model that read `collected-gateway.md`, by which any exception in the handling of input stops the process.

**Attempt.** No input that causes one was found. `ExtremeInputTest` passed 100 seeds. A temporary fuzzer ran 294,260 connections against the
gateway's classes, with damaged CONNECT, SUBSCRIBE and PUBLISH packets, repeated flags and JSON in six encodings, and saw only protocol
errors.

**Decision.** The stop stays. Malformed input already ends only its connection or message. Any other exception may have left the barrier's
shared state partly updated, and continuing could acknowledge an instruction too early.
