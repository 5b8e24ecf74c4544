# A hung share stopped a coordinator

**Found by** a model-run outside test of the operator's tools, with a mount that never answers.

**How it showed.** `tallow backups` was run ten times against that share. The leader later stored no Raft entry, yet was shown as up. When another coordinator died, failovers and schema changes stopped. A backup to a sound folder hung too.

**Cause.** Work on a backup folder ran on the process's 72 threads for blocking work, which also carry Raft's messages and the disk's syncs. Each retry blocked more of them.

**Fix.** Each folder has up to 16 threads of its own, and its further work queues behind them.

**What was dropped.** One separate pool for all folders would have let the hung one stop a backup to another.

**Test.** `HungFolderTest` failed before the fix.
