# A full window hid a lost client

**Showed.** A client took a lock, left a large result unread, and lost its host. The lock was still held 75 s later, where 40 s are promised.

**Cause.** With a full receive window Linux sends neither keep-alives nor retransmissions. It probes the window instead, with pauses that double up to two minutes.

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT`, or a deadline for unread output | Either closes a live client that only reads slowly. |
| Count unanswered probes | After a long stall the first one comes two minutes late. |
| **Close after 35 s without any packet from the host, and cap the pauses at 5 s** | Chosen. The lock was free after 36 s, and a live client still had its own after a stall of 145 s. |

The cap needs Linux 6.15. Without it, silence proves nothing, so only a client that holds locks is closed. With the cap disabled, the lost client's lock was free after 36 s, and the live client lost its own after 96 s.

**Test.** `LocksTest.aClientThatVanishesWithAnUnreadResultLosesItsLock`.
