# The gateway encodes results as files

A month's extract took three times as long as from PostgreSQL, and there was no Parquet or Arrow.

## Libraries

| Job | Option | Outcome |
|---|---|---|
| Write Parquet | `parquet-hadoop` | Not used: it needs a Hadoop jar of 20 MB on every gateway. |
| | The encoders of `parquet-column`, and `parquet-format-structures` for the footer | Chosen: 5.1 MB, loaded by a worker on first use. Our code frames the pages, so it knows what to charge to the query's memory. |
| Write Arrow | `arrow-vector` | Not tried: its buffers are off the heap, outside the gateway's accounts. |
| | `arrow-format` | Chosen: 0.2 MB. Our vectors are copied straight into the message. |
| Read Parquet | Hardwood | Chosen: 0.7 MB, and only among the tools' jars. It refused a page with one flipped bit. |

PyArrow reads the files in the tests, and writes those that they import.

## Speed

The table has 4.3 million rows of two tags and seven random doubles, in one region of a one-process server. The machine was very busy, so only the ratios
mean much. Each cell gives the second and third of three runs, in seconds.

| | Before, on two shared cores | After, on the same | After, on four cores of its own |
|---|---|---|---|
| PostgreSQL, `COPY` as CSV | 6.2, 5.8 | 6.3, 7.3 | 9.2, 8.3 |
| `COPY` as CSV | 11.5, 9.2 | 6.9, 6.4 | 4.8, 4.4 |
| The server's processor time for that | 11.2, 8.9 | 4.4, 3.6 | 4.3, 4.1 |
| `format=csv` | 4.3, 3.8 | 4.8, 5.0 | 4.1, 3.9 |
| `format=parquet` | 3.3, 3.1 | 3.4, 4.0 | 3.0, 2.9 |
| `format=arrow` | 1.7, 1.7 | 2.3, 2.4 | 2.0, 1.8 |

`COPY` had made a string of every cell and of every line. It now writes numbers and times straight into its output, which is the whole gain.

Two changes to the files went in with it: fetching the next page while a worker encodes, and copying doubles past the library's stream. Neither shows a gain in these
runs. Fetching ahead needs a spare core or a network's delay to pay, and has not been timed alone with either.

Zstandard at level 1 takes about 40% of the processor time for Parquet, so two cheaper ways were tried on the same table. The cores were crowded, and times varied by a third.

| Doubles are | File, MB | Zstandard's share of the profile | Encoding's whole share | Warm runs, s |
|---|---|---|---|---|
| Plain, at level 1 (kept) | 103 | 40% | 71% | 3.2, 3.1 |
| In the library's dictionaries (the commit "Try dictionaries for doubles in Parquet") | 82 | 12% | 67% | 4.1, 4.1 |
| Plain, at level -1 | 107 | 32% | 60% | 2.7 |

The guess was that a dictionary would remove most of the cost. It only moved it into hashing, and each column's dictionary also takes memory that the library does not report.
PostgreSQL took 5.3 to 8.1 s beside these runs, so none is three times as fast. Compressing a row group's columns on several workers is untried.

## Columns on several workers

A fill of a Parquet result now only notes which rows each column is to take, for up to 8 MB of rows. Several workers then encode and compress the columns at once.
Repeated tags also began to [travel only once](bugs/a-long-tag-for-each-row.md), and the two changes were not timed apart.

The table has the same shape as above. PostgreSQL 15 and a one-process server took turns on the same four cores, while the rest of the machine was busy.

| Three warm runs | Seconds | Against PostgreSQL |
|---|---|---|
| PostgreSQL, `COPY` as CSV | 7.6, 8.0, 8.2 | |
| `COPY` as CSV | 5.1, 5.2, 5.3 | 1.5 |
| `format=parquet` | 2.1, 2.0, 1.8 | 3.9 |

Parquet is 2.5 times as fast as Tallow's own `COPY`.

The sizes of pages, dictionaries and row groups had been fixed. On a server of 700 MB they left too little room for a sort of 126,000 rows, which was then refused. They now shrink with the statement's memory, by up to eight times.
