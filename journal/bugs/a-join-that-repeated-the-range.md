# A join that repeated the range

**Found by.** A model-run outside test of the query fixes.

**Symptom.** An integral gave 200 for 4,800 if its prices repeated the range under gap filling, an as-of join or a rounding of both times, or repeated a subquery's start by the hour. A test of the tools got 2,000 for 2,400 from hourly prices that ended at `<= '23:00'`.

**Cause.** The repeat leaves the sample before the range without a partner. It is taken out only of a join on the time itself or on its bucket, and from below groups by that bucket.

**Fixed.** Hourly prices may end with their last hour: `HiddenTimesTest.hourlyPricesMayRepeatTheRangeByTheirLastHour`.

**Tried and undone.** One walk followed the partners' time through every kind of step, split the groups that the range cut, and widened gap filling to the nearest samples. The next outside test found queries that it broke, and that 0.5.0 answers rightly:

| Query | Result | Why |
|---|---|---|
| A shift, joined by date | 200 for 800 | Samples within the range got partners from outside it |
| A joined count of a shift's alarms | 2 for 0 | A group's outer part stood in for an empty inner one |
| Joined gap filling | Out of memory | One retired series widened it by a year |
| A joined `DISTINCT` | Out of memory | It grouped the table's whole history |

A repeat cannot go for the outer samples alone, and nothing else bounds the joined rows. A sound fix would look up those samples' partners separately. `aJoinByDayTakesNoRowsOutsideItsRange` guards against the first two.

**Why it is not refused.** The same queries are right whenever the edge needs no partner from outside, as with `'locf'` and a sample at the start. Only the rows can tell.

**Still open.** See `repeated_range_*.py` among the known issues. So is `joined_groups_read_whole_history.py`: groups by a bucket lose their repeat, and may then pass the memory limit. That error was kept, since 0.5.0 lost the edge in silence. A wider bound avoids both.
