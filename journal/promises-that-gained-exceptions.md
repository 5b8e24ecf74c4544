# Promises that had gained exceptions

**Problem.** Where [two pages disagreed](pages-that-disagreed.md), we had often added the exception to the stronger one. That made the manual true, but a weaker promise fixes nothing, and hides the bug from the list of known issues.
A model-run comparison with 0.6.0's manual listed such sentences. Each was then judged by reading the code or the bug's entry.

| Option | Verdict |
|---|---|
| Keep the exceptions in the promises | No reader would learn that the product falls short of its aim |
| Restore the words alone | The manual would be false |
| **Restore the words, and list each breach as a known issue** | Chosen, except where safety changed the rule |

## Restored

| Promise | Does the code keep it? |
|---|---|
| No write lands after its 503 | Yes, but for the suspended machine that was already listed |
| Nothing else waits for a backup | Yes. `TimeSharing` makes statements wait for a cut only while the archive runs. |
| An alarm resolves only by a whole run, a pause or a drop (S31) | Yes. A new site replaces the old one's alarms, and the delayed resolution was already listed. |
| Recovery within 60 s | Not on 485 small hosts |
| A lone host believes a long jump only if confirmed | Not one that an earlier release stored, as in 0.6.0 |
| Every wait for a storage node has a deadline (S4) | Not while a failover could not help. 0.6.0's `Reconciler` had the same excuses. |
| Each second has a checkpoint (S27) | Not while an owner has promised no time, as in 0.6.0 |
| A region serves while its flush is held | Not if no node can open it without that flush |
| An outage of under five minutes leaves no gap in the archive | Not past 64 MB of entries, or if all coordinators restart |
| A materialized view equals its query | Not in expired buckets that a correction would have changed |
| A request waits 3.5 s in all | Not once a statement has run for 4 s |
| No refusal for overload comes within 1 s | Not on a gateway that stays far behind |
| An upsert that sets every field costs as a write does | Not if its NULL clears a value |
| A purge frees space in about 20 s | Not during a backup |
| `cleared` is for an alarm that never fired | Not if it fired only on the other gateway |

## Changed for safety

The changelog gives the reason for each: [an alarm is held for five minutes](when-an-alarm-ends.md), an alert that kills gateways is held back, a hand-over waits for [a check of its files](the-archive-trusts-the-folder.md), `--at` refuses a time that names no one moment, and `max_series` has a bound in memory.
Queries that are now refused had given wrong or doubtful answers, and the changelog lists them too.

Other differences were limits that another page of 0.6.0 already had, such as the size of cells and the InfluxQL that dashboards may use. Those stay.

## One disagreement was tried

A view compares times exactly, and a query over PostgreSQL's protocol by the microsecond. We asked six such queries of a table with views and of one without, over both protocols, on a one-process server. The two tables always agreed.

## Length

The manual had grown from 67,300 words to 69,400. These topics went:

| What | Where it is now |
|---|---|
| The glossary's internal terms | The architecture, which already defined them |
| Each procedure's steps, the scenarios' names, and the console's views | `tallow procedures show`, `tallow check --help` and the console |
| Most classes of each safety rule, and lists of tests and fixtures | The code, which cites each rule's number |
| Nine examples that only restated a safety rule or a guide, and samples of output | `git show 4f17f49e6:docs/internals/safety.md`, and likewise for other pages |

One set of figures had no other home. In a table of 10 million rows, making a view of hourly totals took 0.1 s. Daily totals from it took 189 ms at once, and 12 ms when it had filled. The same query of the table went from 32 ms to 5.
Those were single runs of `tallow bench features --only rollups`, with a one-process server on twelve cores of a busy machine.
