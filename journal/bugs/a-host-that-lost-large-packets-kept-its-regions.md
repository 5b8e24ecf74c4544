# A host that lost its large packets kept its regions

**Found** by a model-run outside test that checked a record of clients' requests. One of four hosts lost the large packets that it sent. Its regions took no writes for as long as that lasted, while every node was healthy.

**Cause.** The writer's appends timed out, so it rolled to other disks every second. A new replica counts as working until a request fails, so the writer never reported for long that it could not reach its disks.
A failover could stall too: the host's own disk had the longest copy of the log and answered the fence, but could not send its tail.

**Fix.** A writer that has rolled twice with entries waiting, and has had none acknowledged, reports that it cannot reach its disks. When a tail cannot be copied, the seal treats its only holder as silent, provided that the other replies are enough for S12. The seal would have ended in the same place if the holder's reply had been lost, so it allows no new outcome. No message or format changes.

**Planted fault.** Leaving the holder out without that check lost an acknowledged row in the simulator, when its other two copies had been destroyed.

**Tests.** `LostLargePacketsTest`, and `LargePacketLossTest` in the simulator. In one run of the script that found it, writes went on after 2 s.
