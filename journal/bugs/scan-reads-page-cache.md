# The scans for corruption read the page cache

**Found by.** A model that watched a replica: it read 2.7 MB in 10 s, while `read_bytes` in `/proc` stayed 0.

**Cause.** The scan used the same reads as followers. A log that fits in memory was never read from the disk, so damage showed only at the next start. A settler's
check of an archive directory had the same fault, including the read that follows each upload.

**Fix.** Both first evict the range with `posix_fadvise`. `O_DIRECT` was rejected by argument: some file systems refuse it, and the scan would take that error for corruption.

**Cost.** The range is widened to 2 MiB, because the kernel keeps a large folio that is covered only in part. A follower or append that needs such a page just then reads it again.

**Test.** `FileDiskTest.readsACachedRangeFromTheDiskAgain`.
