# Three waits of pacts

Three known issues of clusters without an arbiter had no test. None needed a new rule.

| Wait | Cause | Cure |
|---|---|---|
| The leader restarts 45 to 51 s after a peer fell silent, though its log allowed that | The line was logged when the pact was proposed. A promise waits for calls to the silent peer, which take up to 5 s. | The line is logged once both pacts vouch. The wait itself stays, as part of the first 50 s. |
| A rolling restart while one is long absent | A member was ready once admitted, up to half a second before it could vouch for its partner | Readiness waits for that |
| The leader's host reboots, later dies, and the silent one returns | Probably this: its coordinator made a pact before its own disk node answered, so with three witnesses. All three must record a pact's end, and the next review was 45 s away. | A pact with fewer than four witnesses is reviewed every 3 s |

The third was seen once, and its logs are gone. `AbsencesTest` shows that this cause existed, but not that it was the one.
