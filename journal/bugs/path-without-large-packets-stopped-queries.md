# A path that lost large packets stopped queries for good

**Found** by an outside test that dropped packets of over 1,400 bytes between a storage host and a gateway. Every large query failed, and no node was in doubt. A storage host that took no new connections did the same at all gateways, and a gateway whose own host lost large packets was never found.

**Cause.** Wide scans have their own connection. Pings are small and use the usual one, and any answer vouched for both. The leader tried large packets only on the host that was missed.

**Fix.** `BulkPath` sends a large echo on the connection where calls wait, and finds a relay that gets one across. Calls whose connection cannot be opened share the usual one. The leader also tries the host that complains, and keeps its verdict until an echo passes: on real sockets, each reset of the trial's connection had cleared it. An answer on the bulk connection no longer hides a stuck usual one.

Calls under way are not sent again, since a connection that is full of their answers looks the same. So the first queries after such a fault still get a 503, for about 5 s.

**Test.** `StandingConditionsTest`, and `NettyNetworkTest.bulkCallsShareTheUsualConnectionToAHostThatTakesNoNewOnes`.
