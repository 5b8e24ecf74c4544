# A region that split twice referred to objects that were gone

**Found** by a model-run outside test, by reading.

**How it showed.** In the simulator, with small objects, a region split three times with no write between. Queries for last values then got 503 for good: "this disk lacks" an object.
No row was lost, since the digest only repeats rows.

**Cause.** A child opens its parent's manifest, and keeps the objects that overlap its keys. It gives up the digest if that is older than its runs, as one that straddles the cut can be, and then deletes it.
Its own children opened the same manifest. One that was clear of the straddling object kept the rest of the digest, which had not been linked.

**Fix.** A region that has given up objects of its own keys writes a manifest before it hands any down.
A stricter rule at opening would have been shorter, but a node of 0.3.0 would then want what a newer node had deleted.

**Cost.** Such a split writes and commits one more manifest while the region is not serving.

**Test.** `SplitTwiceTest`; two of its three cases failed before the fix. It was not shown on real processes.
[Regions that an earlier release has left in that state](a-digest-that-an-earlier-release-lost.md) are repaired too.
