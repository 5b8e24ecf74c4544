# Many collectors at once killed a gateway

**Found** by a model-run outside test of tenants' isolation. 10,000 collectors each sent 130 KB at the same moment, as after an outage.

**Cause.** A body waits for memory before it is read, but the read that brought its head had taken up to 256 KB of it already.

**Fix.** `Intake` reads 4 KB at a time unless memory is reserved for what follows, and then reads no further than that. The rest stays in the socket.

**Cost.** One more read for a body over 4 KB, and reads of 4 KB for chunked bodies. It was not timed. With TLS a whole record arrives at once and is charged, so such a burst can lose connections where plain HTTP gets 503s.

**Test.** `TenantMemoryTest.bodiesThatWaitForRoom`.
