# A repeat outlasted its key

**Found by** a model-run outside test of the clients.

**How it showed.** The console's `TRUNCATE ... PURGE` took effect, and the browser lost its network before the reply, for longer than keys are kept. When the network returned, the console truncated the table again, with the rows written since.

**Cause.** Its repeats had no end. The Java client, and so `tallow sql`, had the same mistake in a smaller form: it always made one more try after its minute, however long the process or its machine had been stopped.

**Fix.** A repeat gives its key's age, by the later of two clocks. The gateway, which knows `keep-results`, refuses one that is older than half of that.

**What failed.** Limits in the clients. A minute for every request let one silent gateway end an import. Three minutes for keyed requests, and one in the console, still outlasted a shorter `keep-results`, and kept the console from following a slow change.

**Rejected.** A least value for `keep-results`: settings that worked would stop a node from starting.

**Cost.** With a short `keep-results`, a slow change ends as "outcome unknown" sooner. A gateway of 0.3.0 ignores the age.

**Tests.** `ForgottenKeysTest` and `ConsoleEditorTest.aSchemaChangeIsNotRepeatedAfterASleepThatItsKeyMayNotHaveOutlasted` fail without the gateway's check.
`RetryTest` has the client's part.

**Left.** A tester of the fix held a repeat in a proxy for 14 s, with `keep-results 8s`, and it truncated again. The age is stamped when a request leaves, and to the gateway that repeat
looks like a prompt one whose first try never came. Only a shared clock, or a token fetched before each first try, could tell them apart. The first would refuse the repeats of every client
whose clock is behind, and the second is a new protocol. Neither was built. `norDoesOneThatAProxyHasHeld` is expected to fail.
