# OpenADR kept a token that got 403

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** no event arrived until a restart.
- **Cause:** only 401 renewed the token, but some servers answer 403.
- **Fix:** 403 renews it too, at most once in a poll interval, because a true lack of permission would otherwise request a token for each call.
- **Tests:** `VtnClientTest.renewsATokenThatGets403`.
