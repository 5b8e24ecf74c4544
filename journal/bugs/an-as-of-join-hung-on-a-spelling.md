# An as-of join's answer hung on a spelling

**Found by** a model-run outside test of [the fix before](as-of-joins-that-0-6-0-answered.md). A model-run review found that this fix had also weakened its test. Release 0.6.0 gave the same answers.

**Showed.** In `p.time >= c AND p.wind <= f.wind`, the wind decided if the left column `c` was cross joined, and the time if it came through a `LEFT JOIN` or a `DISTINCT`.
Also, `p.time <= now() AND p.time >= since` gave the oldest row once a filter `p.time >= now() - INTERVAL '9 days'` stood before it. The test had come to expect both.

**Cause.** A constant that the binder can write out only filters, and any other time that stood first decided.

| Option | Verdict |
|---|---|
| Every constant filters | Not built. `p.time <= f.last_event AND p.wind <= f.wind` would silently change its answer, if a scalar subquery gives that column. |
| Every constant time that stands first decides | Not built. A plain filter such as `p.time > '2020-01-01'` would silently turn a join round. |
| Refuse every spelling | Not built. It refuses that plain filter, whose meaning nobody doubts. |
| **A literal filters, and the other spellings are refused** | Chosen. No answer of 0.6.0 changes, and no two ways to make a left column give two answers. |

`start AND end AND since` is `end AND since` with a filter, which looks back. It is also `since` with two filters, which looks forward. No answer is right for both, so it is refused. A `BETWEEN` says that its two ends belong together, and still filters.

**Cost.** Release 0.6.0 answered the joins that are now refused. The error says to write the filter last.
Its manual promised that the first inequality decides, so the refusal of a subquery's start is a known issue, with `aSubquerysStartThatIsWrittenFirstDecidesAsRelease060Promised` expected to fail.

**Kept.** `p.time <= (SELECT ...) AND p.wind <= f.wind` is near in time, while a literal in that place filters. The difference is in the text of `ON`, the manual states it, and 0.6.0 answers likewise.

**Tests.** `AsOfBoundsTest.aConstantTimeOfTheLeftSideNeverDecidesInPlaceOfTheRow`. `aFilterByAValueThatDependsOnNoRowChangesNothing` again allows no filter to change an answer. It expects a refusal in the first case, as it once did, and in the second, where it once expected the latest row.
