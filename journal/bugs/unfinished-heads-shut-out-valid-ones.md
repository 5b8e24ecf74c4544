# Unfinished heads shut out valid requests

**Found** by a model-run outside test of the clients. Beside 162 connections with unfinished heads and no token, a valid request with a cookie of 1 KB was closed without a reply. 0.3.0, which did not charge for heads, answered it.

**Cause.** A head is charged before its token is known, to the share of all strangers. When that was full, the newcomer was closed.

**Fix.** `Heads` gives such heads a share of their own, and closes the longest unused once they hold an eighth of the memory for connections.

**Left.** A closed connection's memory returns in the loop's next turn, so a flood within one turn can still close a newcomer. So can tenants that fill the rest of that memory.
Giving the memory back sooner would undo the bound, since the closed connections still hold it. `headsThatArriveInOneTurnLeaveRoomForANewcomer` is expected to fail. A head under 6 KB is never refused.

**Test.** `TenantMemoryTest.headsThatNeverEndLeaveRoomForOneWithAToken`.
