# A failed keyed block destroyed later rows

**Found by** a model-run outside test. The manual had admitted it, and the changelog denied it.

**Showed.** A block under an `Idempotency-Key` waited behind a long `UPDATE`, and got a 503 after 3.5 s. A collector then wrote ten rows. The block ran afterwards, and its `TRUNCATE` removed them. So did a shorter TTL, `DROP COLUMN` and `DROP TABLE`.

**Cause.** The leader asked whether the client still waited only for a block without a key. [That was deliberate](a-failed-commit-undid-later-writes.md): a try lasts 3.5 s, so a slow block must outlive it.

**Fix.** Every block names its gateway, and commits only while some try waits (S19).

| Option | Verdict |
|---|---|
| Ask only the first try's gateway, and keep the failure under the key | A block that waits over 3.5 s could never commit under its key |
| The same, but let the repeat start afresh | It never commits while the queue stays longer than 3.5 s |
| **Ask the latest try's gateway, and let a later try start afresh if none waited** | Chosen. `BlockTries` keeps the latest try in the leader's memory. A block that nobody awaited is void, as a correction already was. |

**Tests.** `OverlapsTest` and `tallow check overlaps` share four scripts. The two "a write after a failed keyed ..." failed before, so the old rule is their planted fault. The other two hold that a repeat still commits, and once only.

**Cost.** A keyed block that removes values holds its table for a round trip, and is rolled back if a region cannot open. A client that stops repeating no longer gets its block applied. The gateway must run 0.7.0.

**Kept.** A lone `DROP` or `TRUNCATE` may still finish after its 503, as the second promise allows.
