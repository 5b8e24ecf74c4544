# A silent series made a join read all history

**Found by.** A model-run outside test of the connectors.

**Symptom.** The last hour's integral over a `LEFT JOIN` read 3.9 million rows for 24,000, if one series had been silent for a week. With nine weeks stored it timed out.

**Cause.** The samples before the range were joined together with those in it. So all series' partners were read back to the oldest of them.

**Fix.** `NearbySamples` joins samples that are over an hour from the range apart, in a few groups by their age.

**Test.** `SilentSeriesTest`.
