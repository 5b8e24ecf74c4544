# Cheaper loads over PostgreSQL

## Problem

A write over PostgreSQL first looks for stored times with nanoseconds. With that lookup, `COPY` and batches took up to twice 0.4.0's processor time on the gateway.

## What was changed

The shares are of 607 samples of one gateway, over all three loads below. The changes were timed only together.

| Cost | Share | Change |
|---|---|---|
| A map of tags for each row, to find the area to scan | 9% | One reader goes through the rows, and keys are made only if nanoseconds are found |
| Reading doubles, with a pattern before each | 10% | Plain digits skip the pattern |
| Reading times | 7% | `COPY` reuses a cell's value if it repeats the row before |
| Binding each statement of a batch | 5% | Neighbours share their resolved columns |

The guess that the lookup was most of the cost was wrong for `COPY` and batches. It is right for single statements.

## Result

Processor time in ms without compiler threads, with 0.4.0 and the new build taking turns on four busy cores. In the first table, the new gateway was being profiled.

| Before, gateway | 0.4.0 | New |
|---|---|---|
| `COPY` of 500,000 rows | 2,515; 3,100 | 3,785; 4,064 |
| A batch of 20,000 | 550; 423 | 1,000; 976 |

| After | 0.4.0 | New |
|---|---|---|
| `COPY`, gateway | 3,071; 2,791; 2,628 | 2,283; 1,379; 1,490 |
| A batch, gateway | 533; 761; 827 | 416; 765; 766 |
| 1,500 single statements, gateway | 1,371; 1,391; 1,105 | 1,890; 1,616; 1,315 |
| The same, storage nodes | 1,119; 1,092; 1,056 | 2,265; 2,037; 1,713 |

A single `INSERT` still pays for one scan. To remove it, a region would have to know whether it holds any nanoseconds, and refuse a flagged write if it does.
