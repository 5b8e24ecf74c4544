# The Raft log's folder

The missing sync was known from a reading of the code. A model-run outside test of the core emptied running coordinators' folders in turn: they stayed `up`, and founded a new cluster at their next start.

**Cause.** Ratis syncs its log file but not the folder that names it, and goes on writing to a file that was deleted.

**Fix.** `LogFolder` lists the folder before a follower answers an append or a vote, and before a leader applies an entry. It syncs the folder if the names have changed,
and fails unless they cover the log from the snapshot to the last applied entry. An idle member looks twice a second, and exits after four failures in a row.

**Tests.** `LogFolderTest`. No power was cut: the test counts the syncs.

**Cost.** One listing for each append and each applied entry, and one sync for each new file or term.
