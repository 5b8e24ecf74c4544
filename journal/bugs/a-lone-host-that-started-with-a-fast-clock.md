# A lone host that started with its clock ahead deleted live rows

**Found** by reading the docs' caveats. The rows were hidden at once, and deleted after an hour.

**Cause.** Such a host has the same disk and clock as one that was switched off for long, and it trusted its clock after the undrop window.

**Fix.** A region on a lone host deletes by the time of its newest row at opening, plus the time that the process has run (`RegionExpiry.provenTime`). After a whole TTL of running, the clock counts again.

**Cost.** After a restart, a region keeps up to a TTL's worth of rows that expired while the host was off.

**What remains.** The rows are hidden until the clock is mended (`HostClocksTest`). Changing the TTL under that clock, after the undrop window, still makes their expiry final.

**Test.** `LoneHostClockTest`.
