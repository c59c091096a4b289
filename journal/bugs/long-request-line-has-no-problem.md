# A long request line got 414 without a problem document

- **Found by** a model that tested the API.
- **Cause.** A request that cannot be decoded never reaches the router, and Vert.x answered it with an empty body.
- **Fix.** Each listener answers it with a problem: 414, 431 for long headers, and otherwise 400. This costs nothing.
- **Test.** `RequestLimitTest.answersALongRequestLineWithAProblem`.
