# The console's cookie and certificate reached too far

**Found by.** A model that reviewed the console.

**Symptom.** A browser sends a cookie to every port of a host, so any HTTPS service on an api node's host could use an operator's session, and cease the fleet. The guide also had browsers import
the cluster's authority, which can sign for any site. Both were documented, and neither was prevented.

**Fix.** The cookie holds half of the token, and the page's `localStorage` the other half, which is private to one port. A download link carries that half in its query, where it is useless without the cookie.
The whole token in `localStorage` was rejected, because a script could then read it, and a link would disclose it.

The console presents a certificate of its own if its directory has one. Name constraints on the cluster's authority were rejected: existing authorities lack them, and hosts are added later.

**Tests.** `ConsoleFieldTest.refusesTheCookieWithoutThePagesKey` and `presentsACertificateOfItsOwn`.
