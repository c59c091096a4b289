# A tab showed one operator and ceased as another

**Found by.** A model that used the console in Chromium, against a running cluster.

**Symptom.** After a second login in another tab, a cease was journaled with the second name.

**Cause.** Tabs share a cookie, and a page read its identity once.

**Fix.** Each request names the identity on the page. The node refuses a mismatch, and the page then shows the new name.

**Cost.** None.

**Test.** `ConsoleAccuracyTest.showsTheIdentityThatAnotherTabLoggedInAs`.
