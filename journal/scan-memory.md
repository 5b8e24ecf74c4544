# One memory budget for a node's scans

This is the design of 0.1.0. Under [one principle](one-principle-for-overload.md), scans are charged before they read, and a series has no limit.

The first engine limited each scan: a million groups, and pages of bounded size. A test then sent 48 queries of 1.2 million groups
each at once, and the storage node died of `OutOfMemoryError`, because it admits 1,024 scans.

Letting only a few scans run would have put a turbine's query behind a minute-long one. Instead each scan reports its growth to one
account for the node, in steps of 128 KB, so small scans never touch it. The scan that finds the node full is refused and gives its
memory back at once; otherwise scans that grow together would all be refused. One that could never fit gets an error that does not
invite a retry.

Sizes are estimates, tripled for the copies made in growing, merging and sending. A reply that waits for the network is not counted.

The same review found that one series was never cut across objects, so a year of one fast series could have become one object
larger than any message. A long series now goes on in the next object, and compaction stops at 32 MB a series.

That repair was not enough. It cut between windows of 4,096 rows, and a review showed that one window of 60 KB texts, or of 3,000
noisy fields, still made an object past the store's limit, after which the region could never flush again. An object can now end
between any two fields or texts of a window. Readers needed no change, since they already merge objects field by field.
