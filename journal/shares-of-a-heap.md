# Shares that add up

## Problem

Three tenants wrote, queried and compacted within every limit on heaps of about 280 MB, while one storage node was killed now and then. Another ran out of
memory after 119 s. Each limit had been chosen by itself, as a fraction of another, and with their floors they came to about one and a half heaps.

## Options

| Option | Verdict |
|---|---|
| Smaller fractions, with the floors kept | A flush needs room for some objects whatever the heap, so the floors alone pass a small heap. |
| One budget for everything | Not built. A flush, which frees memory, could wait for the rows that it is to free. |
| A floor and a percentage of the rest for each use | Chosen. The sum is the heap by construction, and the sum of the floors is the least heap. |
| A share for regions too | It would be a quarter of the heap, and nearly always idle. Regions displace the caches instead, as does whatever else cannot be refused. |
| Charge flushed rows to the scans that keep them | Not built. Each of many scans would pay for the same rows. They count once with the unflushed ones, and their scans are stopped before writes would be. |

The same load then ran for its whole four minutes, through nine kills. That is one run, on a busy machine.

## A wrong guess

The first division gave summaries 12 MB of a 205 MB heap, on the belief that a series has two or three. The reference load asks for ten fields, so a node's 750
fast series need about 28 MB, and a histogram showed the cache full at 3,400 entries. The room for backups is therefore lent to the summaries while it is idle.
With 257 MB, which is what 80 storage nodes get of `--memory 36g`, they have 33 MB, and nodes held about 8,000.

## What is left

Messages are charged only once they have been read. A write of 32 MB to one region is held three times, which the caches of a heap under about 400 MB cannot make up for
if all other shares are full.
