# One mistyped URL made `dispatch send` hang

**Found by.** A model that tested the clients.

**Symptom.** With port 70005 in one of two URLs, the command printed nothing for 90 s and sent no cease.

**Cause.** Building the socket address threw in an asynchronous stage whose failure nothing observed.

**Fix.** `ApiClient` refuses a URL without a valid host and port, and any failure to open a connection completes its future.

**Cost.** None.

**Test.** `ApiConnectionTest.invalidAddressIsConnectFailure` and `UsageErrorTest.explainsAnInvalidArgument`.
