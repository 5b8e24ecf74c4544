# The partition key

## Problem

A collector sends one farm's rows for many tables, and most queries ask for one farm or one turbine. Yet one tenant has a
quarter of the fleet, and a table may have 1.44 million series, so a hot range must be splittable. Tags can be added later.

## Options

| Option | A farm's request or query reaches | Against |
|---|---|---|
| Hash of all tags | Every region of the table | Fan-out, and a log append on every node for each request |
| Ranges of tag values | One region | Needs split points before there is data; names such as `farm0001` crowd one range |
| Hash of the first tag alone | One region | One large farm can never be split |
| First tag's hash in the high half, the tag set's in the low half | One region, until that farm itself is split | Only 32 bits tell a farm's series apart |

The last was chosen by argument; the others were not built. The high half hashes the value without the column id, so a farm has
the same range in every table and their regions can share a node.

## Collisions are certain

With 12,000 series in a farm, two share a key in 1.7% of farms. A test finds a pair after about 80,000 random names. So the key
only routes and sorts, and every merge goes on to compare the tag bytes.

That made the key redundant in a row batch, where it would have been 8 of a narrow row's 40 bytes. The storage node computes it
once for each new series instead. Its hash tables use a separate, seeded hash, because CRC collisions are easy to construct.

## The hash

CRC-32C is in the JDK, runs as a processor instruction, and has exactly the 32 bits needed. It is linear, so MurmurHash3's
finalizer follows it. `RowBatchTest` pins one key, and checks that 8,000 names of the form `farmN` fall within 12% of even
over eight ranges.

## Cost

A query that names a turbine but not its farm visits every region and steps over every series' tags. There is no index on the
other tags.
