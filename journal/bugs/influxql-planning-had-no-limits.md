# One InfluxQL request could kill or freeze its gateway

**Found by** two outside tests of 0.6.0, one of limits and one of tokens.

| Request, with a `read` token | What happened | Cause |
|---|---|---|
| `mean(*)` with an alias of 500,000 letters | Out of memory | Names had no limit, and the alias was copied for each field |
| A parameter of 1 MB, used 2,000 times | Out of memory | Only the statement's text was charged, and the cache of plans measured a statement by printing it |
| `SELECT *` from 256 sources of 4,000 fields | No tenant was served for 24 s | Each column was found by a search, for each source |
| `moving_average(*, 3)` of 1,500 fields | No tenant was served for over a minute | One window for each field, which made planning cubic |

**Cause.** A wildcard multiplies a few letters by a table's columns, and `FROM` does so again. All of that was planned on the gateway's main thread, with no count of its work or memory.

**Fix.** Only the look-up of tables needs that thread. The rest counts its work and reserves its memory as it goes (`Costs`). Past some tens of milliseconds it begins again on a worker,
where a cancel or a time-out stops it. Names have SQL's limit, a parameter counts at each use, and a statement may have 400 moving averages, as SQL may have 400 windows.

| Option | Verdict |
|---|---|
| SQL's limit of 50,000 words | Not taken. The worst statement had 1.3 KB, and long lists of tests now plan on a worker. |
| A limit on sources times columns | It would refuse by a guess what memory can decide |
| One window for all moving averages, by running sums | It loses digits, and one infinite value spoils all later rows |

A later tester found that a pattern of five names over 3,000 measurements was refused as too slow, in 0.6.0 too. Patterns in `FROM` now move to a worker in the same way.

**Measured.** Beside 37 such statements on a gateway of 1 GB, another tenant's longest gap between writes was 0.9 s once, and otherwise at most 0.3 s.

**Test.** `InfluxQlGuardsTest`.
