# A version says what it changed

## The problem

Work is planned against one version of a table, and the table may have changed by the time the work runs. In 0.4.0, eight pieces of code decided whether the plan still held:

| Piece | How it found out |
|---|---|
| `additiveSince`, `rowsSince` and `alteredSince` | Three counters, which five methods and `AlterTable` moved by their own rules |
| `FieldChange.between` | Regions, the plan cache and scans each compared two neighbouring schemas |
| A region's `lastSteps`, and `RegionSpec.lastStep` | A private history, which a failover cut to one step |
| The kinds of mark | One `switch` for writes and another for scans |
| `LimitUse` | Limits disguised as a change of fields |
| `ScannedTables.isRenumbered` | It took a version with the same columns and one shared region for a change of limits |

Several were added for one bug each: see [an alteration that passed for a truncation](bugs/an-alteration-passed-for-a-truncation.md) and [a quota that ended exports](bugs/a-new-quota-ended-exports.md).

## Options

| Option | For | Against |
|---|---|---|
| Store every change since the table was made | Any plan can be judged exactly | A busy table changes thousands of times a day, and its schema travels with every order |
| Store only the last change | Smallest | Regions would still need a history of their own, for gateways that lag by a few versions |
| Store the last version of each kind of change, in place of the counters | No limit on a plan's age | 0.4.0 reads the counters, so both would be kept until version 5 is on, and stored ones would need converting |
| **Store the last eight changes, and derive the counters from them** | One rule, and no second path for mixed clusters | Three stored numbers keep their old names |

Only the last was built, and none was timed.

## The decision

`TableSchema.succeeding` makes every later version, and records a `TableChange`. `Reliance` is one table of which sort of work survives which kind of change.
The counters are now a summary of that table: the last version that affected writes, begun reads and rows. A mark is read as a pending change.
`TableSchema.holds` and the marks both end in `TableChange.affects`.

The list is a hint, so a node of 0.4.0 skips it. Under a leader of 0.4.0 there is no list, and more requests are planned again. That costs time only.

`LimitUse` stays. It no longer decides anything, but it still describes which writes a change of limits is confined to, in the form that 0.4.0 sends.
