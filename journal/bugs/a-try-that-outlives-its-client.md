# A try that outlives its client

**Problem.** A write is held up between gateway and owner. Its client gets a 503, sends it elsewhere, and later corrects a value. Then the first try lands, and undoes the
acknowledged correction. `HeldWriteTest` shows this once the check below is removed.

These options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Stamp each write, and let the later stamp win | Right answers would depend on the gateways' wall clocks, and each value would carry a stamp |
| Send "time left" with the write | The owner cannot know how long the message was on its way, and that is the very delay in question |
| Cancel the try, and give the 503 only once the owner confirms | A gateway that is cut off from the owner could never answer within 4 s |
| **Send the deadline in terms of the owner's monotonic clock** | Chosen |

The owner's replies carry a reading of its clock. A reading is older than its arrival, so a deadline that is counted from it passes at the owner no later than at the gateway.
The gateway gives its 503 only after that deadline. This needs clocks that run at the same rate to 0.1%, and not clocks that agree. A gateway without a reading of this
boot of the owner sends a deadline that has passed, and the refusal brings one: a round trip, once.

**What it does not cover.** A client that hangs up has its try cancelled, but the hang-up races whatever the client sends next. An outside checker that closed its connection and at once
corrected the value through another gateway saw the correction undone in 41 of 7,549 rows, and never with a gap of 100 ms. It saw none undone after a 503.
Closing that race would need an order between a client's requests, which line protocol does not carry. [The guarantees](../../docs/reference/guarantees.md#limits) state the limit.
