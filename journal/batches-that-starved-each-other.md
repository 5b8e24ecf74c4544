# Drivers' batches starve each other

**Found by** a model's reading, as a lead, and reproduced on real processes. It is **open**.

**Showed.** Ten tenants sent batches of 20,000 `INSERT`s on four connections each, to a gateway of 460 MB. In 25 s one batch was stored, and 750 were refused for memory.

**Cause.** A batch is held until its end, which takes up to 12 MB. All grew side by side, so each ran out before it was complete.

**A fix that was undone.** While over a quarter of the memory for bodies was held, batches of over 16 KB grew a few at a time, by tenants in turn. The same load then stored 111 and refused none.
But a connection that waits is not read, so its client's hang-up is not seen. A model-run outside test had an abandoned batch stored 3 s after its close, over a correction.
A refusal is the lesser harm. A limit on the wait would have brought the refusals back.

**What else failed.** Setting the 12 MB aside beforehand filled the memory, and connections were closed.

**Test.** `CrowdedBatchesTest` is expected to fail.
