# An age with the wrong sign

**Found by** a lead from model-run testing of the clients. In Paris on 27 October 2024, `age('02:10+01', '02:50+02')` gave -40 minutes, though the first time is 20 minutes later.

**Cause.** `age` subtracts wall-clock readings, and in an hour that repeats the later time can read as the earlier.

**Fix.** Where the readings and the times are in opposite orders, it gives the time between them.

**Rejected.** PostgreSQL 15's answer, `-1 mons +30 days 23:20:00`. Added to the earlier time, it lands a day late.

**Test.** `TimeSeriesFunctionsTest.anAgeKeepsItsSignInAnHourThatRepeats`.
