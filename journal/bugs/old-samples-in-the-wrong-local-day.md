# Old samples in the wrong local day

**Found by.** The model that fixed [the same fault in views](old-rows-in-the-wrong-local-day.md).

**Symptom.** A time-weighted aggregate put the first half hour of a day of 1960 in Seoul into the day before.

**Cause.** It was cut at buckets that fit a zone's offsets only since 1973.

**Fix.** If the range reaches back to an odd offset, `OldZoneOffsets` looks up the oldest sample, and picks buckets that fit from then on.

**Cost.** Such a query asks the storage nodes once more. Before standard time the buckets can be a second wide, and a range of over 100 million of them is refused.

**Test.** `OldZoneOffsetsTest`.
