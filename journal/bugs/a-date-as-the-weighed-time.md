# A date as the time of a time-weighted aggregate

**Found** before the release, and listed as a known issue. The developer found the second fault while fixing the first.

**Showed.** Daily means by `(time AT TIME ZONE 'Europe/Paris')::date` had 24 hours on 30 March 2025, and not 23. With a range such as `day >= '2025-03-30' AND day < '2025-03-31'`, the result was NULL for any date, stored ones too.

**Cause.** [The shift of a time](../weighing-stored-instants.md) was traced only through timestamps, so a date meant midnight in the session's zone. And a date's bound became the range's edge as it was, so its days were read as nanoseconds.
The test that was expected to fail failed for the second reason, and hid it.

**Fix.** `StoredInstants` takes a date for a bucket of the reading that it was cut from, and weighs it from its first instant. `Midnights` turns a bound of a date into one of its midnight. A union of dates from several zones is refused, as one of times is.

**Test.** `TimeWeightedTest.aDateFromAnotherZoneWeighsItsStoredInstants`, in three session zones, and `aDateThatComesFromNoInstantLiesInTheSessionsZone`.
