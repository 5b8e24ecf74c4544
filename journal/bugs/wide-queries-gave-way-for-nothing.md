# Wide queries were refused for good on a half-idle cluster

**Found** by an outside test. Beside four queries a second of about 100 ms, a third of a dashboard's panels got a 503 for as long as it ran. The same had made `crash-during-ddl` fail on too few cores.

**Cause.** A live request counts as late if it takes 40 ms longer than the quickest, so a large one always does. The door then rested each place for wide queries for 15 times the query's duration, and never checked that this helped.

**Fix.** `Lateness` compares the share of late requests with that among requests which began while no bulk work was under way. The bulk lanes rest only if it is higher, or requests wait at the door. A line that has waited a second has a floor, and a rest follows the query's cost, not its time in queues.

A floor of one query at a time failed the door's own test: beside 60 ms queries on one core, only 18% of live requests took under 100 ms. Half of that passes. Raising the limit at once when no harm was seen made it swing, so it rises by a place a second.

**Test.** `LoadMixTest`. Its `underOverloadEveryTableStillAnswersAWideQuery` is the case of the cold cluster.
