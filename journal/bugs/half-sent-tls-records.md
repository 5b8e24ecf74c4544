# Half-sent TLS records were charged to nobody

**Found by** a model's reading, as a lead, and measured on real processes.

**Showed.** 19,000 connections without a token each sent all but a byte of a record. A gateway with a heap of 400 MB grew by 503 MB, and lived. As many idle connections took 204 MB.

**Cause.** The TLS library holds such a record outside the heap, and nothing before it looked at the bytes.

**Fix.** `TlsRecords` follows the records' lengths. One that stalls for a second is charged with the connection's head, so the oldest strangers make way. The same crowd then took 48 MB.

**Not chosen.** Charging every unfinished record. An upload is nearly always within one, so a crowd of collectors would be closed.

Nor charging each connection's 11 KB. On a gateway of 460 MB, about 900 without a token would fill their share, so collectors that all reconnect after a restart would close each other's handshakes.

**Tried later.** Each TLS connection was charged 11 KB with its head. On a lone process with a heap of 700 MB, 6,000 collectors with a token each wrote once and stayed.
Without the charge all were served, twice, and the process grew by 232 MB. With it, it grew by 42 MB, but 4,659 were closed without a reply. That is worse than the bug, so it was taken out.
Two other ways were only reasoned about. Starting TLS at the first byte would pass the test and bound nothing, since a handshake costs a client little.
Charging only those that show no token for some seconds leaves the peak as it is.

**Left.** An idle connection's 11 KB is bounded only by the number of connections, and so are the records of the 2,000 PostgreSQL sessions and of clients that the gateway itself holds back.

**Test.** `TlsRecordsTest`, which still passes if the server does not install the handler.
`IdleTlsTest` shows that idle connections are charged to nobody, and is expected to fail.
