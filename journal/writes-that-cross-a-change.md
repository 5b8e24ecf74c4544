# Writes that cross a schema change

## Problem

Regions check a write's version one by one, so a rename can commit between two of them. 0.1.0 then planned the whole request again,
the batches that were already stored included. A line ended up under both names, or was refused with a 400 and stored. With six writers
and 20 renames, that hit 1 to 5 requests of 3,000 to 6,000. It needed no fault.

Neither test could see it. The checker's changing tables did not create columns on demand and it never compared two names. The simulator
handed ready batches to the router, so it never ran the writer or the SQL engine.

## Options

| Option | Against it |
|---|---|
| Answer 503 after any partial delivery | The collector sends the request again, and the line is stored twice all the same |
| Plan only the refused lines again | Half of a request lands under the old name and half under the new. An `INSERT` would store half its rows and then fail on an unknown column. Lines need identities that last through a split. |
| **The first region that stores a batch fixes the version** | Chosen. See below. |

Only the third was built. A region that takes a batch proves that its version was current after the request began, so the whole request may count as
older than the change. Batches name columns by id, so the refused ones mean the same under the new version and are sent on as they are.
Nothing is parsed again, and the ordinary write pays nothing. A table of which no batch was stored is planned again, alone.

The price: such a batch can land shortly after the change is acknowledged. That is a write that was still under way, as any other.

Two cases get a 503, since no other answer is known to be true:

- A try got no answer, the table then changed, and no other region has taken its lines. The first try may be stored. The first design missed this one:
  a refusal of the second try says nothing about the first.
- A region has gone and the names have changed too. The gateway cannot tell a split, after which the rows must be sent on, from a truncation.

A gateway often hears that a region has gone just before that region's answer arrives. It waits 250 ms for the answer, or each drop and
truncation would put writes in doubt.

## Paged results

A result went on across an added tag, and showed the new series as repeats of an old one. Ending it with an error would let any
collector break a long export. A series with the new tag is younger than the query, so later pages leave it out.

## Do the tests see it?

`Race` holds the requests and the verdict, for both the checker and the simulator.

| On the code before the fix | Result |
|---|---|
| `RaceTest`, seeds 1 to 16 | All 16 fail. 26 requests were stored twice (13 seeds: all but 1, 8 and 9), 27 were refused and stored (14 seeds: all but 2 and 11), and all 32 paged queries across an added tag repeated keys. |
| `tallow check promises --url`, 60 s against 0.1.0, without faults | Fails: 14 paged queries repeated keys, and 1 request was stored twice |

On real processes the window is about a millisecond wide, and one rename in ten to thirty hits it. Two earlier runs, of 30 and 60 s with half as many
races, found only the paged fault. The simulator is the reliable test of the writes.
