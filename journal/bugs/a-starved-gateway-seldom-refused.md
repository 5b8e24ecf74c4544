# A starved gateway seldom refused

**Found by** a developer, in `PeakTest`'s traces. When hosts restarted in turn on busy cores, most failed tries were time-outs, where promise 4 asks for a 503.
Real processes did the same: on three cores that builds shared, 93,000 tries timed out and 22,000 were refused.

**Cause.** A request's 3.5 s counted only its waits at the door and for other nodes. A trace of each abandoned request showed that the time went elsewhere.
One round of the gateway's loop through its sockets and tasks took 1 to 3 s. A request waited one round in its socket and another to begin, and only then did its patience start.
Its first turn had no limit at all, and the newest turns go first. Each client that gave up connected anew, which lengthened the rounds.

**Fix.** The wait for the first turn counts like a wait at the door, and ends in a 503 that needs no turn. A statement inherits its request's waits.
The round before that turn counts too. If the previous round was as long, it counts three times: for the socket, for itself, and for the lateness of the timer that will refuse.
So a gateway whose rounds stay above 0.83 s refuses at once, until it has caught up. Health checks are never refused for this.

| Tries that timed out in four simulated rolling restarts | | | | | Seconds until calm |
|---|---|---|---|---|---|
| Before | 5,040 | 2,855 | 2,099 | 3,987 | 42 to 54 |
| A limit on the first turn alone | 5,109 | | | | 55 |
| The round counts twice | 1,578 | 1,384 | 892 | 1,273 | 42 to 62 |
| It counts once, and over 0.7 s means a refusal | 1,597 | 928 | 850 | 1,255 | 42 to 58 |
| The same at 0.4 s | 1,044 | 609 | 428 | 887 | 39 to 60 |
| It always counts three times | 979 | 527 | 414 | 822 | 39 to 56 |
| **Three times if the previous round was as long, as kept** | 1,278 | 706 | 534 | 1,005 | 39 to 55 |

We had expected the unlimited first turn to be the cause, and the second row shows that it was not. Always counting three times did best, but then one long task, such as a cold gateway's first statement, has every request behind it refused.
Calm comes no sooner, since the cores are the limit. The table's builds had a timer for each waiting request, which `MessageCountTest` refused. The waits now share one.
[At full size](../where-a-recovery-spends-its-time.md#with-equal-losses), 658 to 1,054 tries timed out where 0.6.0 had 1,383 to 8,389. That is the gain of all changes together.

**Cost.** A gateway whose rounds stay at 0.8 to 1.1 s, for a reason that refusals do not cure, now refuses writes. It used to store most of them in just under 5 s.
An outside test then found that bursts pay too. Thousands of collectors wrote at the same moment, to a gateway that shared its core with busy loops. In alternate runs, 0.6.0 refused 0 and 773 of 15,000 writes, and this build 1,663 and 2,469. Of 42,000, they refused 4,172 and 16,961. [A later fix](a-starved-gateway-refused-bursts.md) tells a burst from a lasting lag.

**Left.** A quarter of the time-outs remain. A request that waits for seconds in its socket cannot be answered in time. PostgreSQL's statements do not count the rounds.

**Test.** `BusyNodesTest`: `aGatewayThatStaysFarBehindRepliesBeforeItsClientsGiveUp`, which failed at rounds of 1.1 s and more, and the two tests after it.
