# Unfinished heads shut out valid requests

**Found** by a model-run outside test of the clients. Beside 162 connections with unfinished heads and no token, a valid request with a cookie of 1 KB was closed without a reply. 0.3.0, which did not charge for heads, answered it.

**Cause.** A head is charged before its token is known, to the share of all strangers. When that was full, the newcomer was closed.

**Fix.** `Heads` gives such heads a share of their own, and closes the longest unused once they hold an eighth of the memory for connections.

A closed connection's memory returned only in the loop's next turn, so a flood within one turn could still close a newcomer. A connection now drops its unfinished head as it closes, and gives that memory back at once.

**Left.** Tenants that fill the rest of that memory can close a newcomer. A head under 6 KB is never refused.

**Test.** `TenantMemoryTest.headsThatNeverEndLeaveRoomForOneWithAToken` and `headsThatArriveInOneTurnLeaveRoomForANewcomer`.
