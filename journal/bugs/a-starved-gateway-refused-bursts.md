# A starved gateway refused bursts that it could store

**Found by** a tester, in a [fix of this release](a-starved-gateway-seldom-refused.md). Thousands of collectors wrote at the same moment, to a gateway with a quarter of a core. It refused up to 40% of the writes, where 0.6.0 refused 10%. No release had it.

**Cause.** A request's wait for one round of the loop came off its patience three times, if the round before was as long. Two long rounds were taken to mean that the loop stays behind.
But reading a burst makes a few long rounds too, and short ones follow. The door then refused writes that it was about to serve.

**Fix.** `Rounds` times each round from a long one until the next short one. Only after 3.5 s without a short round does the loop count as staying behind, and rounds count threefold as before.
Until then, a request has one second to spare for that round and its first turn together. Once requests have waited for their first turns for 3.5 s without a break, that wait counts in full.

| While the loop has been behind for under 3.5 s | Time-outs in four simulated rolling restarts | Simulated bursts of 2,000 |
|---|---|---|
| The round counts threefold, as before | 2,628 | 258 of one refused |
| It counts once | Not run | 202 refused |
| It does not count | 2,666 | None refused |
| Nor does the wait for the first turn | 3,642 | None refused |
| The two together get 0.5 s for free | 3,285 | None refused |
| The two together get 1 s for free | 3,443 | None refused |
| Only the round gets 1 s for free | 2,513 | None refused |

Forgiving the first turn brought a third more time-outs back, so we first kept the last row. But simulated bursts hardly wait for that turn, and real ones do, as the next table shows.
The kept rule forgives it only while its line is new. Over eight restarts it had 3,881 time-outs, against 3,782 with the last row's rule and 4,180 before the fix.

**The tester's case.** The machine's load was 70 to 170, and alternate runs differed fivefold. So the gateways of one row ran at the same time, on one core beside a busy loop. The cells are the 503s of three bursts.

| Writes | 0.6.0 | Before the fix | Only the round is forgiven | As kept |
|---|---|---|---|---|
| 42,000, three runs | 26,438; 24,402; 25,723 | | 27,052; 28,175; 28,553 | |
| 24,000, four runs | 9,881; 1,321; 1,110; 0 | 13,534; 2,876; 2,147; 0 | 12,483; 2,806; 1,336; 0 | |
| 30,000, four runs | 11,805; 7,062; 4,704; 0 | | 17,735; 12,362; 7,535; 588 | 15,197; 9,407; 3,151; 0 |

**Left.** A burst that takes longer than the door's 2.5 s is still refused in part, as [overload](../../docs/reference/overload.md) describes. In the last row, this build refused 23% of the writes and 0.6.0 20%. That release counts no wait for the loop, and some of its 503s came after 5 s.
In its first 3.5 s behind, a gateway can let requests time out that it used to refuse.

**Test.** `BusyNodesTest.aSlowGatewayRefusesNothingOfBurstsThatItCanStoreInTime`. Before the fix, 456 of its 8,000 writes were refused. `FirstTurnsTest` covers the first turn. The tests of a gateway that stays behind are unchanged.
