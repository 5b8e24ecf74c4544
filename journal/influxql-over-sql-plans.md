# InfluxQL over SQL's plans

Collectors moved to Tallow by changing a URL, but every dashboard had to be rewritten. Three public projects' 1,391 dashboard queries use only 18 functions, so the language was within reach.

## What to translate into

| Option | Outcome |
|---|---|
| SQL text, or SQL's syntax tree | Not built. Names and tags would pass near a parser again, and the binder's types and errors are PostgreSQL's. |
| Scans, and then code of our own for fills, rates and limits | Not built. That is a second engine, with its own memory limits, spills and cancels. |
| The bound steps (`Node`), with an encoder that only finds where series begin | Chosen. Limits, spills, rollups and the rule of one version came with them. |

Calls that read the same rows form a stream and share one scan. Several streams are joined by a union and a grouping.

## What InfluxDB taught us

The translation followed InfluxDB 1.6.7's behaviour as its source shows it, and the 27 listed cases agreed at once. Of the first 2,500 random statements, 164 differed. Our wrong guesses were:

- A subquery's rate looks back one bucket. It does not: only the outermost SELECT widens what is read.
- A quotient of integers is a float. In `WHERE` it is an integer.
- An integral without buckets stands at 1970. One of integers stands at the range's start.

The rest were faults of InfluxDB or of the generator. The manual lists the former, and the generator leaves them out. So its agreement says nothing of those cases, most of which `OwnAnswersTest` holds.

## Real dashboards

The random statements share their author's blind spots. `compare_dashboards.py`, beside the acceptance tests, takes the queries out of Grafana's files, invents rows for the names that they use, and asks both servers.

| Repository on GitHub, at commit | Equal | Of those, without rows | Different | Refused |
|---|---|---|---|---|
| 4teamwork/grafana-telegraf-dashboard, bd47e87 | 82 | 0 | 0 | 0 |
| VictorRobellini/pfSense-Dashboard, 248c91b | 49 | 13 | 0 | 0 |
| jasonacox/Powerwall-Dashboard, 1109e52 | 461 | 8 | 0 | 0 |
| jorgedlcruz/vmware-grafana, e50f178 | 93 | 0 | 0 | 0 |
| jorgedlcruz/veeam-enterprise_manager-grafana, 27aa658 | 50 | 1 | 0 | 0 |
| unpoller/dashboards, 1c97958 | 223 | 24 | 0 | 0 |
| cybertec-postgresql/pgwatch2, 0c00902, without the files for PostgreSQL and Prometheus | 332 | 11 | 6 | 0 |
| ha-puzzles/evcc-grafana-dashboards, 13fe0dd | 206 | 36 | 6 | 3 |

That is 1,496 of 1,511 distinct queries, or 99.0%. Another 76 do not count, since InfluxDB refuses them as the script fills in their variables.

- **Six differ by a fault in InfluxDB's subqueries.** They average a quotient or a sum of two rates over several series. Tallow's answer is the mean of the rows that InfluxDB gives for the subquery alone, and InfluxDB's is not.
- **Six differ by its integral of integers.** Over three buckets, a symmetric triangle gives 1,250, 5,000 and 3,750 as integers, and 1,250, 7,500 and 1,250 as floats. We had taken that for a cut fraction.
- **Three were refused for their memory.** They have no end, and so ask for each of the two million minutes since the invented rows.

The first run had four more differences, which were ours. A tag that only a subquery's `GROUP BY` gives is the empty text where it is missing, so `count(tag)` was one short. And `SHOW` ignores `tag = true`, where we found no series.

A new seed of 6,000 random statements had three differences. One was ours: rows of only nulls, in a series that lacks the field of the call beside a transformation. Two remain: a rate of a straight line that rounding puts on either side of zero, and a NaN divided by zero.

## Speed

`tallow bench peers --workload influxql`, with server and client on two shared cores of a busy machine. Each figure is the median of a single run.

| Panel | First, ms | Times SQL's | At the end, ms | Times SQL's | InfluxDB, ms |
|---|---|---|---|---|---|
| One turbine's last value | 0.43 | 1.57 | 0.24 | 1.26 | 0.45 |
| One turbine by minute | 0.42 | 1.23 | 0.39 | 1.07 | 0.80 |
| One turbine's rows | 0.47 | 1.32 | 0.46 | 1.24 | 1.5 |
| A farm's turbines by minute | 2.0 | 1.12 | 2.3 | 0.97 | 22 |
| A farm's rates | 1.9 | 1.10 | 1.7 | 0.93 | 22 |
| A farm's energy | 1.9 | 1.05 | 1.4 | 0.96 | 19 |
| A farm's peaks | 1.1 | 1.29 | 0.94 | 1.16 | 6.6 |
| A farm's medians | 1.7 | 1.25 | 1.4 | 1.10 | 17 |
| A farm's rows | 8.8 | 1.00 | 6.7 | 1.01 | 63 |
| The fleet's last values | 41 | 1.09 | 3.5 | 1.32 | 277 |
| The fleet's farms by minute | 24 | 1.00 | 22 | 0.99 | 717 |
| The fleet's sum of means | 27 | 1.13 | 19 | 0.96 | 2,870 |
| The fleet's turbines by minute | 202 | 1.11 | 190 | 1.03 | 2,708 |
| The fleet's rows | 891 | 0.82 | 758 | 0.65 | 11,519 |

With a longer warm-up, the first and third panels took 1.19 times SQL's, and the fleet's last values 1.30. That reply repeats its name, tags and columns for each of 6,000 series.

Two changes lie between the columns:

- **The time of a last value.** `last()` shows its row's time, and `max(time) FILTER (WHERE x IS NOT NULL)` read every row. The state of LAST already holds that time, so the gateway now reads it there. By itself that took the fleet's last values from 41 ms to 5.0, under a profiler. SQL's form gains too.
- **Kept plans.** Planning took five times the processor time of SQL's templates, with no single hot spot. A plan of one scan now serves the same statement with another `WHERE`. Together with spelling a series' fixed parts once, that took the smallest panel from 1.49 times SQL's to between 1.19 and 1.26.

Later, four small changes went in together: no stream to find the time column, no regular expression for a date, one object for "no limit", and a reply's array sized from its first rows. In one run on four reserved cores each, one turbine's last value went from 1.22 times SQL's to 1.15, and its rows from 1.20 to 1.13. The second run also warmed up for longer, so the gain is not the changes' alone.
The fleet's last values stayed at 1.34 and 1.36, which misses the aim of 1.2.

## What exactness costs

Neither was timed.

- Where merged series share their first time, InfluxDB's `first` takes the greatest value and SQL's the least. So `first` negates its field unless the query fixes or groups by every tag, and then reads rows in place of minute totals.
- InfluxDB's nearest rank depends on the count, so no constant fraction gives it. `percentile` gathers a group's values, where SQL searches in two scans. A group of very many values is refused for its memory.

## Planted faults

`InfluxQlVersionsTest` failed in 2 cases with two faults together: a kept plan that forgets its condition's names, and a missing table taken on the gateway's word. It failed in 7 when tables were read without being confirmed.
