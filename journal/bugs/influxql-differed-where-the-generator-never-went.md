# InfluxQL differed from InfluxDB where the random comparison never went

**Found by** two outside tests of 0.6.0, which asked both servers by hand.

| Statement | What happened | Cause | Now |
|---|---|---|---|
| `=~ /[\s-_]/` | Matched digits and capitals | A class was written out as its members, and the last began a range | An empty class stands between the members and a hyphen |
| `"error"::field != 'x'`, never written | No rows, for all | The cast outlived the look-up | A name that no measurement has is a missing tag, with or without `::field` |
| `turbine = "t1"` | The rows without the tag | Both names became the empty text | A missing tag is the empty text only beside a literal or a pattern |
| `farm::field = 'east'`, of a subquery's rows | No rows | The cast was heeded | Only a cast between numbers is |
| `_name != 'x'` in `SELECT` | Always true | Only `SHOW` knew the name | Both use `Conditions` |
| `ts > '...'`, where `ts` is the time | No rows | It passed for a missing tag | Refused by name, as are `_tagKey` and a selected `_name` |
| `FROM north..m` with `rp=raw` | The default policy | A database's name dropped `rp` | `rp` holds for every measurement without a policy |
| `SHOW MEASUREMENTS WHERE k =~ /.*/` | All measurements | It tested rows | Each test is of a whole measurement (`MeasurementTests`) |
| `SHOW FIELD KEYS` | Added other policies' fields | One rule for all listings | One policy |
| `SHOW SERIES` | Another order, and so other rows under `LIMIT` | Sorted by the escaped text | Sorted tag by tag |
| `v + absent ... fill(0)`; `'2026-01-01' < '2026-01-02'` | `null`; false | Not translated | As InfluxDB |

**The common cause.** The generator used only names that exist, single quotes, simple patterns and one policy. It also avoided two differences that the manual did not list.
The rules above come from a table of 17 left sides by 18 right sides, asked of InfluxDB 1.6.7, and not from its manual.

**Choices.**

- The time column's own name could have been made to mean `time`. But ranges are taken out of `WHERE` before any table is known, and one statement may read tables that disagree.
- `SHOW MEASUREMENTS` could total every test over all rows in one scan. It probes instead, with scans that end at their first row, since dashboards send it for each variable.
- InfluxDB ignores the policy that a `SHOW` names. Tallow keeps to it, as a token for one policy requires, and the manual lists that with the other cases in which InfluxDB is at fault.

**A wrong guess.** That `fill` gives its number to everything that was never written. It does so for a name, but not for `sum(absent)`. The random comparison caught that at once.

**Test.** `AgainstInfluxDbTest`, whose generator now makes all of these, and `OwnAnswersTest` for the refusals and the listed cases.
