# The slowest features

`tallow bench features` at ten million rows, on six cores of a busy shared machine, showed where the same rows cost most.
[The second release](figures-of-the-second-release.md#features) has the figures from a quiet one.

| Gap | Cause | Change |
|---|---|---|
| CSV import took 240,000 rows/s, and the server takes 3.6 million | One thread read, converted and wrote each row, in each of [three passes](import-reads-first.md) | One thread only splits records. Others convert batches, which are taken in the file's order (63591ec). |
| Export, 560,000 rows/s | Pages were fetched ahead, but spelled on one thread | The thread that fetches a page spells it |
| A median took 2.1 s, and an average 0.1 s | All rows were sorted through their row numbers, by value and then by group | Each group's numbers are sorted as they are (accfb80) |
| INSERT, 230,000 rows/s | A regular expression for times took half of the binding | A scanner, tested against that expression (1f21d5f) |

On the quiet machine, CSV import went from 35 to 25 s, CSV export from 16 to 9.7 s, and a million rows of INSERT from 2.9 to 2.1 s. The
median was a wrong guess: it was changed without a profile, and 1.4 s became 1.2, inside the spread. At a million rows it is no faster.

Import could go further only by splitting the file itself among threads. A quoted cell may hold a newline, so a thread cannot know
where a record starts without reading all before it. Line protocol is sent one part at a time, because a later line must win.

The coordinator's check of many new columns had been quadratic, and was already mended (3160af2). A new case in the benchmark showed that
the gateway's binder still was. Adding and dropping 4,000 columns now takes 70 ms, and took 370 (edae6c1).

**Other people's files.** Two real CSV files were rewritten in 132 ways: other separators, encodings, dates, numbers, title and total
rows. None was misread. Fourteen were refused with the cause, such as spreadsheet day numbers without `--time-format excel`.
