# A starved gateway refused bursts that it could store

**Found by** a tester, in a [fix of this release](a-starved-gateway-seldom-refused.md). Thousands of collectors wrote at the same moment, to a gateway with a quarter of a core. It refused up to 40% of the writes, where 0.6.0 refused 10%. No release had it.

**Cause.** A request's wait for one round of the loop came off its patience three times, if the round before was as long. Two long rounds were taken to mean that the loop stays behind.
But reading a burst makes a few long rounds too, and short ones follow. The door then refused writes that it was about to serve.

**Fix.** `Rounds` times each round from a long one until the next short one. Only after 3.5 s without a short round does the loop count as staying behind, and rounds count threefold as before.
Until then, only the part of a round beyond one second counts. The wait for the first turn always counts.

| While the loop has been behind for under 3.5 s | Time-outs in four simulated rolling restarts | Simulated bursts of 2,000 |
|---|---|---|
| The round counts threefold, as before | 2,628 | 258 of one refused |
| It counts once | Not run | 202 refused |
| It does not count | 2,666 | None refused |
| Nor does the wait for the first turn | 3,642 | None refused |
| The two together get 0.5 s for free | 3,285 | None refused |
| The two together get 1 s for free | 3,443 | None refused |
| **Only the round gets 1 s for free, as kept** | 2,513 | None refused |

We had expected that the first turn must be forgiven too. That brought a third more time-outs back. Over eight restarts, the kept rule had 3,966 time-outs, against 4,180 before.

**The tester's case.** The machine's load was 80 to 170, and alternate runs differed fivefold. So both releases' gateways ran at the same time, on one core beside a busy loop. The cells are the 503s of three bursts.

| Writes | 0.6.0 | Before the fix | After it |
|---|---|---|---|
| 42,000, three runs | 26,438; 24,402; 25,723 | | 27,052; 28,175; 28,553 |
| 24,000, four runs | 9,881; 1,321; 1,110; 0 | 13,534; 2,876; 2,147; 0 | 12,483; 2,806; 1,336; 0 |

**Left.** A burst that takes longer than the door's 2.5 s is still refused in part, as [overload](../../docs/reference/overload.md) describes. 0.6.0 refuses less, since it does not count the wait for the first turn, and its last 503s came after 5 s.
In its first 3.5 s behind, a gateway can let requests time out that it used to refuse.

**Test.** `BusyNodesTest.aSlowGatewayRefusesNothingOfBurstsThatItCanStoreInTime`. Before the fix, 456 of its 8,000 writes were refused. The tests of a gateway that stays behind are unchanged.
