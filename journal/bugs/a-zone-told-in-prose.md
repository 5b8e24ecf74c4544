# A zone told in prose

**Found by** a review of [the fixes to the import](an-import-still-misreads-some-files.md). Under `# The clock runs two hours ahead of London`, or `# Times are five hours behind UTC`, times were taken for UTC.

**Cause.** A title counted only if it named a zone, and the word UTC passed for a promise.

**Fix.** A clause that shifts a clock or the times by hours, or puts a clock in a place, needs `--zone`.

**Test.** `CsvUnclearTest.anUnclearFileNeedsItsOption`.

**Wrong guess.** That a whole sentence with "clock" describes the times. `# Clock set by NTP, standard sensors` was then refused.

**Left.** No search can be complete: `# Read off the dial in the control room` tells of local time without a word for a time or a place, and so can any language.
The only complete rule is to ask for `--zone` under every title, which would refuse most loggers' files. A trial of it refused 15 of the tests' valid files. `aZoneInFreeProseIsNotTakenForUtc` is expected to fail.
