# pgjdbc could not connect from the zone EST

**Found by** a model's reading, as a lead. Connecting once from each zone that a JVM knows showed it for `EST`, `MST` and `HST`. `SET TIME ZONE 'ROC'` failed too.

**Cause.** The driver sends its JVM's zone. These four are in the tz database, but Java's `ZoneId` leaves them out.

**Fix.** `Timestamps.zone` takes them as the places that they link to. Java's own three-letter ids, such as `IST`, are in no tz database, and are still refused.

**Test.** `PgjdbcTest.everyZoneOfTheTzDatabaseIsKnown`.
