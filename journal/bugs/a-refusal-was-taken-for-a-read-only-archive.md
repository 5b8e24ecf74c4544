# A refusal was taken for a read-only archive

**Found** by an outside tester, who read the fix of [a failed cancellation](a-failed-cancellation-still-counted.md). A bucket answered one 403 as a restore without `--attach` recorded its takeover. The restore served, and `hand-over --cancel` let the old site serve too.

**Cause.** The restore inferred from the error that it might never write the archive, and went on with a warning. A folder's `EACCES` and a share that had been remounted read-only did the same. Even a true inference was unsafe: the old site could cancel in either case.

**Fix.** No error is interpreted any more. A restore serves only once its takeover is recorded, or if the operator has given `--old-site-stopped`. With that flag it still tries to write, and still fails on a cancellation that it can read.

| Option | Why not |
|---|---|
| Try several times before believing the refusal | A policy or a key can be wrong for any time, and a lasting refusal is no safer. |
| Refuse every takeover from a read-only archive | The old site may be gone, and its archive on read-only media. |
| Only wait at the end | A site that may only read would learn that after copying everything. So a restore first writes a small file beside the outcome, and fails at once if it cannot. |
| Record the takeover at the start | A restore that then failed would bar the cancellation. |

**Cost.** A takeover from a read-only archive needs the flag. The manual of 0.6.0 already asked for a site that can write the archive. Copies under other names, and backups, need no right to write.

**Test.** `S3ArchiveTest.aCopyRecordsItsTakeoverThoughTheBucketRefusesThatOnce`, which was expected to fail. That class and `HandOverTest` also have `aSiteThatMayOnlyReadTakesOverOnlyOnTheOperatorsWord`.
