# When an alarm ends

In 0.6.0 an alarm resolved when a whole result lacked its row, unless the gateway had noticed a fault: a failed or late run, or a region that refused writes.
Outside tests resolved true alarms in seven further ways within an hour: a quota, an outage between two runs, two kinds of wrong clock, a swap, a rehearsal, and a collector's only gateway. The list of faults could not be complete.

## What cannot be known

A turbine that has fallen silent and a hot one whose rows wait in a collector leave the same stored rows. Any rule that ends the first one's alarm after a time therefore ends the second one's too, and a rule that never does leaves alarms for good.
What can be known is why a row left the result: the data changed, or only `now()` did.

| Option | Outcome |
|---|---|
| More signals: refusals, restarts, steps of the clock | Not built. A collector's own queue gives none. |
| Hold every alarm for five minutes | Not built. Each ordinary cooling would be five minutes late. |
| Track the series behind each key | Not built. Joins and `EXCEPT` do not say which series made a row. |
| Run the query again with the `now()` of the last run that found the row | Chosen. Missing there too means that the data has changed. |

## What the plain rule got wrong

| Case | What the second look would do | Rule |
|---|---|---|
| The window ends at `now()`, as the manual advises | It hides the cool row, so every resolution is five minutes late | The latest end moves on with the clock. See [below](#finding-a-windows-end). |
| The query compares this minute with the one before | Both ends move, and the earlier window takes in the hot row | An end before `now()` stays if another window starts at it or ends later. The binder meets them in any order, so a query with such an end [runs twice](bugs/a-baseline-moved-during-the-hold.md). |
| A TTL cuts into the window | Expiry looks like a change of data | A result that may lack expired rows refutes nothing. Without a window, that is a TTL under an hour. |
| The table was swapped for an empty one | Likewise, until the copy | Nothing is refuted while a table that the run read lives on under another name. `TRUNCATE` does refute. |
| The alarm is pending | A hold would join spikes that are minutes apart, and fire | Pending alarms are cleared at once. For 30 s after an outage, only if they are refuted. |
| No gateway remembers the run | Nothing to ask, so the alarm is held | See below |

The last case was first left to the hold. In the script that replaces all gateways as a turbine cools, 16 of 20 alerts then kept a false alarm past 100 s.
Each notice now carries its run's `now()` and tables in `generatorURL`, and a gateway that takes over an orphan reads it there; none of the 20 kept one. An annotation would have shown in every notification.
The alarm's `startsAt` was no substitute: a count over the whole time since then refutes an alert on "too few rows".

Alarms that aged out at different runs need a query each, so a run asks at most three, the longest unasked first. A query that never reads the clock needs none.

## Finding a window's end

The binder first looked for `time <= constant`, and each other way to write an end hid the cool rows.

| Option | Outcome |
|---|---|
| More forms | Not built. The list has no end. |
| Let a row pass if it does at either `now()` | Not built. It needs no forms, but cannot tell which window is the latest, so a hot row ages into the window that it is compared with. |
| Try each test of one time on about 2,200 times around `now()`, and bisect | Chosen. A test that passes in one stretch is a window, whatever its form. One of the hour of the day passes in many, and stays. |

A subquery runs first, unless it reads stored times: such an end follows the rows by itself. An end over a minute ago used to stay always, to protect a comparison with a `last()` that has no window. Now the scans say whether the query reads beyond it, [however recent it is](bugs/an-alarm-resolved-as-its-row-aged-into-a-baseline.md).
The trial cannot tell an end that is a literal from one that follows the clock, so a literal moves too if it is the query's latest end.

## Cost

- An alert on `max()` or on a count of events resolves five minutes after its window is clear, and keeps five minutes' alarms in memory.
- So does any alert on a table whose TTL cuts into its window, or is under an hour, and any alarm of another site.
- While alarms are held, a run costs up to three more queries, or six if a window ends before `now()`, and an alert with a long period runs each minute.
- A gap of over a window in a collector's rows still begins `FOR` anew.
- A key that several collectors feed, as a farm's average, is refuted by the rows of those that still report.
- Rows that are withheld for longer than the window and the hold still resolve a true alarm. That includes a rehearsal which shares the Alertmanager of a stopped site.

## The history is an audit

Gateways used to make alarms from the history's open rows. It is a tenant's table, so a token, a quota or a lost race could raise or resolve one.
Alertmanager knows what fires, and a gateway what it has found. The history now only lends a found alarm its earlier start, at a gateway's first reading. A forged row can thus shorten one `FOR` after a restart, for a row that is really there.

Its key lacks the state, and tables of 0.6.0 cannot get another. So each state has its own microsecond. Quotas no longer apply to it, which lets an alert make series past `max_series`, up to its 10,000 keys a run.

## Every gateway stands by

| Option | Outcome |
|---|---|
| The catalog leaves out dead gateways, and lines spread over racks | Not built. It needs a leader, and two racks' loss would still silence alerts. |
| A line of all gateways | Chosen. One runs the alert unless two ahead are fit, or four ahead are alive. |

Without the second bound, every gateway would run every alert while Alertmanager is away. A gateway asks its four nearest neighbours, and one more for each that is silent. One that it has not asked yet counts as running, or a neighbour's death would hand it all alerts for a moment.

## An alert that kills gateways

A line without an end lets such an alert reach them all. Watching every run would cost a write and six messages each, so only a gateway's first run of an alert is watched. That is the run in which a standby or a restarted gateway would die.
Two deaths hold the alert back for a minute, as they do a query. An alert that turns deadly later can kill its two gateways and the next two before that.

## The test

`WithheldRowsTest` has eight collectors withhold rows for up to five minutes, under three forms of one alert, and deletes history rows at random. It fails on the rule of 0.6.0.
Its planted fault makes storage nodes forget what has left the window, so that a second look sees no more than the first.
