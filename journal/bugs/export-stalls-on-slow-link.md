# `export` could not progress on a slow link

**Found by.** A model that read the code. It was reproduced in the test below, not on a real link.

**Symptom.** Four parallel requests of 4 MiB must each end within 120 s. Below about 1.1 Mbit/s every attempt fails at the same offset.

**Cause.** The length of a range was constant, and a partial answer is discarded.

**Fix.** After a body times out, `BundleDownloader` requests an eighth of the length, down to 64 KiB.

**Cost.** Such a link loses two minutes for each api node before the first reduction.

**Test.** `BundleDownloaderTest.requestsShorterRangesOnASlowLink`.
