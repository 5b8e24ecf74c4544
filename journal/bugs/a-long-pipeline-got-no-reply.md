# A long HTTP pipeline got no reply

**Found** by a model-run outside test of tenants' isolation. More than 128 pipelined requests ended the connection without a word.

**Cause.** Netty's decoder took every request that had arrived, and gives up when 128 are unanswered.

**Fix.** `RequestFraming` gives the decoder one request at a time. A higher limit would have left the decoded requests uncharged.

**Cost.** A head is decoded line by line. It was not timed.

**Test.** `TenantMemoryTest.aLongPipelineIsAnsweredWhole`.
