# Checking every answer at the reference load

**Problem.** The load is 2 million samples/s with 7.2 billion stored, and 1,000 queries/s whose answers all have to be
checked, on the machine that also runs the cluster. A query over the largest tenant reads 54 million values.

| Option | Cost, by arithmetic | Verdict |
|---|---|---|
| Keep what was written, and compute answers from it | 58 GB for an hour of doubles | A second database |
| Hash (seed, series, time) to a value | No memory, but a tenant's average costs 54 million hashes, and white noise does not compress as telemetry does | No |
| A formula with a closed-form sum, such as a sawtooth | Cheap, but delta codecs would store it in almost nothing | Flatters the engine |
| One long random walk for each kind of sensor, kept as running totals; each series starts at its own place | 8 MB a kind. A value or the sum of any stretch is two look-ups. | Chosen |

Only the last was built. The text of every possible value is prepared once, so rendering a sample is two array copies.

Which rows are late or repeated is a function of farm and second too. A collector sends its batches in order, so all that a
check needs is two numbers a farm: the last batch acknowledged before the query, and the last sent before the answer. It
sums whole stretches and then corrects for the rows that are late or in flight.

**What it gives up.** Where some but not all rows in flight are in a group, the sum is only held between bounds. Series of
one kind are shifted copies of a 2-million-step walk; a codec that matched across series could exploit that, and ours
does not. A generator checks only its own farms' rows in a tenant-wide answer, since it cannot know what others have had acknowledged.

`AnswerCheckTest` computes answers naively from the rendered text, and shows that one lost, changed or repeated row is caught.
