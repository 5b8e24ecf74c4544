# A broken CSV looked whole over HTTP/1.0

**Found by** a model-run outside test of the clients.

**Showed.** A query failed after its first MiB, and `curl --fail --http1.0` ended with 0.

**Cause.** HTTP/1.0 has no chunks, so the orderly close was the mark of a whole reply.

**Fix.** While such a reply streams, its socket is set to reset on closing. That also covers a gateway that dies.

**Test.** `ResultFilesTest.norDoesItOverHttp10` failed before.
