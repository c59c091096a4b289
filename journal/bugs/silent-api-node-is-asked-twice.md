# A silent api node delayed queries by 20 s

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** With one of two api nodes paused, `rubicell openadr` cancelled a deleted event after 20 s. The manual states 10 s of silence.
- **Cause:** `ApiClient` repeated a request to the silent address, for the sake of load balancers, before it tried the other node.
- **Fix:** It repeats only after every other address has failed. The first poll after such a fault still waits 10 s.
- **Tests:** `ApiClientTest.triesTheOtherNodeBeforeItRepeatsARequestToASilentOne`.
