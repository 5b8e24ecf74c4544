# A wait for a lock or a scan renewed a statement's limit

**Found** by an outside test of recorded histories. A statement that only waited got its 503 after 5.3 s, where 4 s are promised.

**Cause.** Each lock and each scan that ended gave the statement another 3.5 s, as if it had been working.

**Fix.** `Patience` gives back only the time that the nodes report as work. A statement that has run for 4 s still gets a fresh limit at each step, and so does a connection after a lock, since its client chose to wait.

A scan also waited until its owner had been silent for 2 s, so one that began late still passed 4 s. Once the limit is up, a young call now ends at the first missed ping.

**Test.** `ReplyTimeTest`.
