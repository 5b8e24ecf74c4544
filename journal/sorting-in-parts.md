# Sorting more rows than a gateway holds

**Problem.** `SELECT * FROM readings ORDER BY time` over a month was refused: 10 million rows of six columns are past the 32 million values that a sort may hold.

| Option | Verdict |
|---|---|
| Spill sorted runs to a disk | Not built. A gateway has no disk, and would need a quota for one. It is the only way that sorts by any key. |
| Merge the series as streams | Not built. It needs a page and a cursor for each series, and there may be millions. |
| Keep the next best rows after the last key, again and again | Not built. Each pass reads everything, and a row whose field is corrected in between comes twice or never. |
| Cut the scan by the leading keys, and sort each part | Chosen, for the time and tags, which no write changes |

A sort starts as before, so small ones pay nothing. Once it holds a quarter of what it may, it asks the regions for the span of the times, or for the counts of a tag's values, drops what it has, and
runs the parts in turn. A part that is still too large, from skew or one huge tag value, is cut again, by the next key if need be. Parts are as large as memory allows, since each decodes the chunks at its edges again.

That query took 4.4 s over HTTP in one run, on four cores of a busy machine. A sort by a field still has to fit.
