# A used link hid a live session, and a logout could hang silently

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** The page said "Not logged in" with a valid cookie. A logout at a paused node did nothing.

**Cause.** A failed login skipped the session, and the logout had no timeout.

**Fix.** The session is tried next, and the logout fails after 5 s.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.keepsTheSessionWhenAUsedLinkIsOpened` and `reportsALogoutThatGetsNoAnswer`.
