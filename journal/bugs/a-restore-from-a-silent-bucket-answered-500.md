# A restore from a silent bucket answered 500

**Found by** a model-run outside test of the last fixes, with a bucket that stopped answering reads.

**How it showed.** After 20 s, `restore --all` got a 500 with `CallFailure: call to in-process:1 failed: TIMED_OUT`. It named neither the folder nor a retry.

**Cause.** The leader has a coordinator read the archive, and waits 20 s for it. A procedure's step then asks again. But `restore --all` looks for its checkpoint before there is a procedure, and that search passed the bare failure on as an internal error.

**Fix.** `ArchiveCalls.describe` turns a call without a reply into a 503 that names the folder and says to try again. Every other caller that reads through `ArchiveCalls` is a step.

**What was dropped.** Doing so for steps too. `FolderPatience` makes a temporary error final after two minutes, which would end a restore whose catalog takes longer to read.

**The same text in a step.** A later outside test saw it as the `error` of a waiting `restore --db`. Now `ArchiveCalls.ask` words every call without a reply. A step's error names the folder too, but is not a temporary one, so the restore still waits.

**Tests.** `SilentFolderTest` failed before each fix.
