# Drivers' batches starved each other

**Found by** a model's reading, as a lead, and reproduced on real processes.

**Showed.** Ten tenants sent batches of 20,000 `INSERT`s on four connections each, to a gateway of 460 MB. In 25 s one batch was stored, and 750 were refused for memory.

**Cause.** A batch is held until its end, which takes up to 12 MB. All grew side by side, so each ran out before it was complete.

**Fix.** While over a quarter of the memory for bodies is held, batches of over 16 KB grow a few at a time, by tenants in turn (`BatchTurns`). The same load then stored 111 and refused none, and so it went with 100 connections, or with one tenant.

**What failed.** Setting the 12 MB aside beforehand filled the memory, and connections were closed. Turns alone did no better at first: a piece that had been stored stayed charged while the next one waited.

**Cost.** Such a batch waits for its turn. A slow or silent one holds up the next for at most 5 s.

**Test.** `CrowdedBatchesTest`.
