# A row was too wide to read back

**Found by** a model's reading, as a lead, and then reproduced on real processes with storage heaps of 160 MB.

**Showed.** A row of 120 texts, 7.8 MB, was acknowledged, and `SELECT *` got a final 400 for memory. Looking further found two worse faults.
A row that several writes had grown to 39 MB could never be compacted. And 16 queries at once of an unflushed row of 12 MB killed all three storage nodes.

| Cause | Fix |
|---|---|
| A row's texts were charged once as they were decoded, and three times as part of the answer | A large row is charged what its strings take, and its encoding only once its pages are let go |
| A full page decoded the next row, a window held a flushed and an unflushed one, and each worker had its own | None does any more. A scan of very many text columns has fewer workers. |
| A rewrite could cut its input by key and time only | It also cuts by fields (`Slice.fitByFields`) |
| Texts from a memtable were decoded all at once, and charged to nobody | Long ones are decoded field by field, and charged |
| Pages, strings of two bytes a character and the reply take three times a row, so 8 MiB cannot fit in 16 MB | One write may give a row 4.5 MB, which is more than a statement or `COPY` can carry. [Larger nodes take more](a-row-limit-for-the-least-node.md). |

**Wrong guess.** That charging unflushed texts at two bytes a character would do. It refused rows that had just become readable.

**Test.** `WideRowTest`, `HugeRowTest`.

**Still open.** Writes to other columns can grow a row to 256 MB. It is flushed and compacted, and each value can be read, but a query of more of its columns than fit gets a 400
(`aRowThatGrewPastAllMemoryCanBeReadWhole`). Reading it in groups of columns would tear a write in two, unless one snapshot could outlast a page. A limit would have each write read the row first.
The [sieve](overlapping-runs-that-did-not-fit.md) was tried on it, and does not help: it frees the row's pages and older copies, but the row is one message and one row in the gateway.
Pieces that are checked against hashes of all values from one scan would catch a tear, with no new message. That was tried on the engine, and failed: a scan holds a row's texts together even for `md5`,
so it hashed 150 texts of 65,000 characters and was refused at 300. Reading every piece twice misses a value that changes and changes back, which would trade a refusal for a wrong answer.
The gateway would also still hold the row whole. One with a heap of 400 MB gave a row of 8.2 MB, and refused to pass one of 7.9 MB through `INSERT ... SELECT`.
A sort holds two rows, so on the smallest heap it can refuse rows that a plain query gives.
