# Drivers' batches starved each other

**Found by** a model's reading, as a lead, and reproduced on real processes.

**Showed.** Ten tenants sent batches of 20,000 `INSERT`s on four connections each, to a gateway of 460 MB. In 25 s one batch was stored, and 750 were refused for memory.

**Cause.** A batch is held until its end, which takes up to 12 MB. All grew side by side, and whichever asked when the memory was full was refused, however near its end.
A refused batch also kept its charge until its Sync had been read.

**Fix.** A batch that finds no room takes that of its tenant's youngest, which is refused at once (`Seniority`). Its age runs from its first `INSERT` to its Sync, through all its pieces.
A batch's charge ends with it. Nobody waits, so every connection is still read.

| 25 s on a busy machine | Stored, refused before | After |
|---|---|---|
| Ten tenants with four connections each | 1, 298 | 83, 152 |
| The same, each batch sent over 6 s | 3, 160 | 32, 62 |
| Forty tenants with one each | 16, 123 | 29, 70 |

**Left.** What does not fit is still refused, and its client must send it again. A batch never displaces another tenant's, nor one that is being stored or runs a subquery.
So where each tenant has one batch, chance still picks the one that is refused.

**A fix that was undone.** While over a quarter of the memory for bodies was held, batches of over 16 KB grew a few at a time, by tenants in turn. The same load then stored 111 and refused none.
But a connection that waits is not read, so its client's hang-up is not seen. A model-run outside test had an abandoned batch stored 3 s after its close, over a correction.

**What else failed.** Setting the 12 MB aside beforehand filled the memory, and connections were closed.

**Test.** `CrowdedBatchesTest`. It used to ask that all be stored, which takes waiting.
