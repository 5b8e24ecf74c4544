# A repeat outlasted its key

**Found by** a model-run outside test of the clients.

**How it showed.** The console's `TRUNCATE ... PURGE` took effect, and the browser lost its network before the reply, for longer than keys are kept. When the network returned, the console truncated the table again, with the rows written since.

**Cause.** Its repeats had no end. The Java client, and so `tallow sql`, had the same mistake in a smaller form: it always made one more try after its minute, however long the process or its machine had been stopped.

**Fix.** Both look at the wall clock just before each repeat under a key. The console makes none after a minute, and the client none after three.

**What failed.** The client's first limit was a minute, for every request. A try that timed out was then never repeated, so one silent gateway ended an import. A tester of the fix found that. The next form still counted queries as keyed, so `tallow sql` did not repeat one that had timed out.

**Cost.** The console no longer follows a schema change for longer than that. The Procedures view does.

**What remains.** Neither knows `keep-results`, so a setting under three minutes still lets a repeat outlast its key. The finder's script used 10 s to stand for the default.

**Tests.** `ConsoleEditorTest.aSchemaChangeIsNotRepeatedAfterASleepThatItsKeyMayNotHaveOutlasted` and the first form of `RetryTest.afterASlowTry` failed before the fix.
