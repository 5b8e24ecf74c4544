# A query hung on a half-open connection

**Found** by a model-run outside test of recorded histories. A firewall reset only the storage node's end of a connection, and the query got a 503 after 20 s.

**Cause.** Wide scans have a connection of their own, without pings. Only its keep-alive ended the wait.

**Fix.** The caller's kernel probes such a connection after each second of silence.

**Since 0.6.0** the caller sends a frame instead, and only while calls wait. `NettyNetworkTest` holds that.
