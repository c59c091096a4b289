# OpenADR ended live limits on a server with small pages, and deleted a report that was listed twice

- **Found by:** a model acting as a tester, on unchanged processes.
- **Symptom:** with pages of 20, the 21st event's limit ended. With repeated rows, the only copy of a report was deleted.
- **Cause:** a page under 50 objects was taken for the last, and repeated ids were not removed.
- **Fix:** only a page that is shorter than one seen before, or that has nothing new, is the last. `listObjects` returns each id once.
- **Tests:** `VtnClientTest.listsEachEventOnceFromSmallPagesOrRepeatedRows`.
