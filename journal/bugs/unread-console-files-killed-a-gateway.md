# Unread files of the console killed a gateway

**Found** by a model-run outside test of tenants' isolation. Clients without a token asked for a script on thousands of connections, and read nothing.

**Cause.** Only the replies of `/sql` were charged. Every other one waited in its connection for free. So did a head that never ended, whose short lines are many times as large once decoded.

**Fix.** `ResponseSender` charges whatever the socket does not take at once, to a new budget for connections, in which clients without a token are one tenant. Without room the connection is closed.
Charging before the write would let such a flood keep the console from clients that do read. Heads are charged line by line, and trailers are dropped.

**Cost.** A slow reader of a flooding tenant can lose its connection.

**Wrong guess.** The charge first ended when a connection closed. Netty keeps its objects until the loop has read all other sockets, so a crowd reused the same room within one poll,
and `hostile-tenant` killed both gateways. The charge now ends in a later task (`HoldingTest`).

**Left.** What TLS keeps for a connection, and the decoder's buffer for one long line of a chunked body, are bounded only by the number of connections.

**Test.** `TenantMemoryTest.unreadFilesOfTheConsole` and `headsThatNeverEnd`.
