# A backup on a hung share never ended

**Found** by a model's reading of the code, and reproduced in the simulator.

**How it showed.** A backup was cancelled while its folder hung, and stayed in its rollback. A complete one stayed in its pruning. Neither step can be cancelled.

**Cause.** Both gave up after two minutes of failures, but a request that hangs never fails.

**Fix.** They wait two minutes at most. The deletions go on, as a deposed leader's do, and are [harmless when late](late-requests-to-a-backup-folder.md).
Before cluster version 4 those of `--keep` are not, so it still waits for them.

**Rejected.** A time limit on each request would cut a long pruning short at the same place every night.

**Cost.** A backup whose pruning takes over two minutes ends before it.

**Test.** `BackupsTest.aBackupEndsThoughItsFolderHangsWhileItTidiesUp` failed before the fix, in both steps.
On real processes, a pruning that read a header from a pipe ended after two minutes.
