# What a hostile tenant found

## Problem

0.1.0 had ten known inputs that took nodes down. Mending those says nothing of the eleventh, so `tallow check hostile-tenant` draws
statements from a grammar, and writes from a dozen shapes, with sizes spread over every order of magnitude. The budgets and queues of
[one principle](../one-principle-for-overload.md) were in place before any of the failures below.

| Input | What happened | Cause | Fix |
|---|---|---|---|
| `s ~ '(x*)*(x*)*...y'` over a few 64 KB texts | A gateway answered nobody for over three minutes | Few rows counted as small work, so it ran on the gateway's own thread, where nothing could stop it | Work is counted as it runs |
| A table with about 4,096 columns and as many regions | All three storage nodes ran out of memory | Each region's orders held their own copy of the schema | A message, and a process, holds a version once |
| The same run | Three of the polite tenant's queries were refused for good | They had waited for two of those nodes as they died | A query that came after both fell silent is not blamed |
| Costly constants or sorts | Stalls of 2 to 3 s that no turn accounted for | On a free thread a turn runs at once, and the work was attached to its future just after | The work is attached first |
| Long texts in overlapping runs | A compaction that could never run | Its slices were cut by the texts' plain size, and it was charged three times that | Cut by twice, and charge what stays |
| `EXPLAIN` of over a hundred joins | A 500 | The stack of 1 MB | 4 MB |
| `median(v) OVER (...)` | A stall of 13 s | A frame's sort counted as one step | It counts its rows |
| A flood with 147 unread `SELECT lpad(unit, 1235, 'ab')` | A gateway ran out of memory | Most likely pages that waited between two turns, which nobody was charged for | The most that a turn took stays charged |
| Rows that share one long array | A gateway ran out of memory | JSON for such types was spelled for a whole page at once | A row at a time |

Three more came from elsewhere:

- **RE2/J 1.8 never returns** from `(?i)[\x{42}-\x{2000}]`. It follows a letter's other cases until it is back at the letter, and from
  U+1C80 to U+1C88 it never is. `ProgramSize` mends those nine entries of its table.
- **A large query could not be cancelled** from its own database. It held over half of the budget, so the statement that would have cancelled it found no room.
  Small requests now have a little of their own.
- **A network split got an innocent query refused.** A failed ping had counted as a death. Now only a refused port does.
  Restarts of hosts under load, and two kills 0.2 s apart, did the same with real deaths. A gateway cannot tell chance from guilt, so a ban, which
  lasted until the gateways restarted, now lapses after a minute and grows fourfold with each further death. A fatal query that is sent for ever thus
  costs six more nodes in its first day, and one a day after that.

## Where an expression runs

| Option | Verdict |
|---|---|
| Every step on a worker | Two hand-overs more for each small query, which is most of them |
| Judge by the expression's shape | Storage nodes do: any call goes to a worker. The gateway evaluates in some twenty places, and each new function would need a price. |
| Refuse after some milliseconds | A pause of the machine would refuse a sound query |
| Count work, and start again on a worker past a limit | Chosen, and the only one built. A query changes nothing, so until its first rows have left it can start again. Later pages always use workers. |

The same count is where a cancel takes effect. A regular expression cannot be interrupted, so it reads its text through a wrapper that counts.

## The size of a pattern

0.1.0 multiplied the counts that it found in a pattern's text, and `\Q\E` between a group and its count hid one. Any second reading of the syntax differs
from the library's somewhere. So `ProgramSize` walks the tree of the library's own parser, by reflection, and a seeded test checks that no compiled
program is larger than was reckoned. The price is a dependence on its private fields, which that test also guards.

## Wrong guesses

- A hang in seed 2 looked like a stuck `DROP DATABASE`. The gateway was still matching the pattern.
- For the shared array, we first tried eighteen suspect statements one by one, and all were refused properly. A crash on the first failed allocation
  named the place at once.
- 44 seeds passed on a build that had failed in an earlier run of seed 8. A seed fixes what each connection sends, but not how they interleave, so a pass is evidence and not proof.

## Seeds

Seeds 1 to 50 passed at 442be42, and 101 to 150 at f2d19d43, where the polite tenant had 11 of 41,870 requests refused and a p99 of 0.6 s. Two earlier runs failed, each in its
second seed, because a node lost its lease. They ran at `nice 15` on a machine with five times more work than cores. The likely cause is that the node got no processor for longer
than a silence may last, but that was not confirmed, and the runs that count were made at normal priority.
