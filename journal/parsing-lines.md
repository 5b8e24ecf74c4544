# Parsing line protocol by prediction

**Problem.** The ingest goal is 40 million samples/s on 4 cores, so 100 ns a sample for everything, from the socket to
compressed objects. A sample is about 12 bytes of text. A parser that makes a string or looks a name up for each one
spends the whole budget.

All figures are from a shared 2.6 GHz machine with a load average of 15 to 90 on 32 cores. They are the best of 40 short
rounds of thread CPU time, and good to about 15%.

## Options

| Option | Verdict |
|---|---|
| Parse to point objects, then bind them to the schema | Not built: several allocations a sample |
| Cache each line's `table,tags` prefix, as InfluxDB and VictoriaMetrics cache series | Not built. The narrow workload has 1.44 million prefixes, so a look-up misses the processor's caches. The memtable has to make that very look-up, and a profile put it at 8 to 12% of the server, as much as the whole parser (15%). The cache would also need a bound and invalidation. |
| Expect each table's line to have the names of its last one, in the same order | Chosen. A name is then two masked 8-byte comparisons, and columns are bound again only when the shape changes. |

Predictions last for one request, so nothing is shared between threads, and a schema change invalidates nothing. That costs
about 1.3 µs a request and 150 ns for each name's first appearance. It is the worst case, one line of 1,000 fields a request.

Short floats are never converted to doubles. The batch stores a mantissa and a number of decimals, which is what the text
holds and what the codecs want. Exponents and numbers of more than 15 digits go to the FastDoubleParser library.

## Tuning

| ns a sample, from text to batches | First version (1979e7f) | After 8559654 |
|---|---|---|
| Wide | 23-25 | 19 |
| Many tables | 23-25 | 19 |
| Narrow, one sample a line | 128-134 | 100 |

What helped: finding a value's end before checking its digits, so that the next field need not wait; not reading a
timestamp that equals the last; and reusing body and batch buffers.

Inputs that were not used for tuning showed where prediction fails. e5a012a replaced a `HashMap` of names with the model's
byte interner, remembered each name's column, and stopped copying plain strings (three runs each):

| ns a sample | Before | After |
|---|---|---|
| OPC UA: another field on each line, an escaped tag and a string (a line) | 516-585 | 373-415 |
| Sparse: 10 random fields of 1,000 | 120-153 | 97-110 |
| A farm's request: 100 lines over 8 tables | 33-39 | 37-41 |
| Widened float32, up to 17 digits | 89-120 | 86-98 |

It was kept, although small regular requests may have lost a tenth.

## Straight into cells

In 0.5.1 a short number was packed by the parser, unpacked by the encoder, checked again and packed as a cell. The parser now makes the cell, in one loop over the fields that are as predicted,
and a line that has only such fields is copied into its row whole.

These are the best of 400 rounds over 8 requests of 2,000 lines, from text to batches, on one thread of an AMD EPYC under a load average of about 60. The variants ran at the same time. Medians were half as much again.

| ns a sample | 0.5.1's way | With [float cells](a-cell-for-floats.md) | And straight into cells |
|---|---|---|---|
| 20 short floats a line | 17.5 | 17.2 | **12.3** |
| The same, with only the quick compiler | 43 | 44 | **34** |
| TSBS cpu-only: 10 tags and 10 integers | 29 | 30 | 26 |
| One field a line | 77 | 73 | 71 |
| Marge's widened floats | 34 | 35 | 36 |

A bare loop that validates almost nothing took 5.8 ns in a prototype, so wide lines went from three times that floor to twice. Over half of what is left is the arithmetic that checks and converts eight characters without a branch.
The other shapes have flat profiles: tags are half of a TSBS line, and a widened float takes four divisions. Neither was worked on. `Long.compress` would take the point out in one step, but was not tried, since the quick compiler has no instruction for it.

## Wrong guesses

- I expected 10 ns a sample, and that parsing would be most of ingest. It was 26% of the server's time; flushing was 42%.
- The first microbenchmarks gave medians twice their best rounds, and huge pages made them three times worse again. They
  were measuring first touches of a 2 GB heap, which are very slow in this virtual machine. Page faults turned out to be 16%
  of the real server too, in its first seconds, and that is why buffers are reused. They were still 15% afterwards, from
  the allocations that remain.
- I suspected that the JIT had run out of inlining budget. Forbidding it to inline the big methods changed nothing.
- Result encoding was 22% of the gateway's thread in the query benchmark. Rewriting it with digit tables and one capacity
  check a row gained only 12% (223 to 197 µs for 6,000 rows). It was kept for its bounded pieces; see
  [gateway-overload.md](gateway-overload.md).

## Recovering from a bad line

Skipping to the next newline would read the text of a multi-line string as lines, so a logged message could write rows.
Skipping to the closing quote would let one stray quote swallow good lines. A string is therefore skipped only if a
delimiter follows its closing quote. Anything else ends at the newline.

The fast paths have no slow twin to be compared with. The fuzz tests judge them by a regular expression of the grammar, by
the JDK's number parsers, and by parsing each line alone, where nothing can be predicted.
