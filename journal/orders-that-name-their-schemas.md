# Orders that name their schemas

**Problem.** Orders held whole schemas, left in volleys that began at 64 KiB, and were sent again twice a second while their regions opened.
That cost [a kill](the-phases-of-a-kill.md) 0.2 to 0.4 s, and [a blackout of 480 hosts](four-hundred-and-eighty-hosts.md) 6 s in which they were half idle.

## What each change gains

`OrderSizesTest` with `-Dtallow.nodesAHost=10` simulates 80 storage nodes and 5,887 regions, with tables of 1 to 1,000 fields. A killed host has 752 regions. After the blackout, regions take up to 10 s to open.
Each row takes one change out and leaves the others in. A receipt is a round trip for which all further orders wait.

| | Kill: kB | Receipts | Blackout: MB | Specs sent | Calls | Receipts | Raft entries |
|---|---|---|---|---|---|---|---|
| Before | 4,456 | | 47.8 | 56,555 | 4,174 | | 423 |
| **With all five** | **157** | **0** | **5.3** | **6,319** | **1,725** | **3** | **104** |
| Without: owners tell their heirs the schema, and orders give only its last change | 3,058 | 3 | | | | | |
| Without: a message spells out each disk node and like columns once | 271 | 0 | 31.0 | 6,319 | 4,383 | 7 | 121 |
| Without: a region that is opening is only asked about | | | 13.4 | 57,135 | 1,732 | 4 | 107 |
| Without: confirmations share an entry while many are due | | | 5.2 | 6,079 | 1,663 | 4 | 274 |
| Without: the first volley is 4 KiB for each storage node | 159 | 1 | 5.5 | 6,279 | 1,789 | 7 | 103 |

The second change owes most of its gain to tenants with like tables, as the reference load has. The first three need cluster version 7.

## On a small real cluster

Both builds ran at once, with 8 storage nodes, 630 regions and 40 schema changes at each of three kills of a host. **Other work overloaded the cores ten times and more,** so only the counts can be trusted. No answer was wrong.

| | Before | After |
|---|---|---|
| Calls that opened the regions | 19, 18, 16 | 12, 7, 5 |
| From the last assignment to the last order, s | 0.45, 0.11, 1.03 | 0.08, 0.06, 0.21 |
| Blind, s | 2.4, 0.7, 8.4 | 3.2, 3.0, 24.7 |

No heir had to be sent its orders again. The victims differed, and the new build's third was the leader's host. Its regions were open after 8.9 s. In the other 16 s the leader sent next to no orders, and many queries at the surviving gateway ran for 5 s. We put that down to the overload, but did not prove it.
An earlier run of the new build alone was blind for 1.2 to 1.9 s.

## Options that we left

| Option | Why not |
|---|---|
| Name runs of columns by their digests | It cannot be stale, but needs a second cache on every node. Versions are immutable, and revisions existed. |
| Leave the schema out for every new owner | One that was no heir would pay a round trip, and those regions are the slowest anyway. So the tenure records whether its owner was the heir. |
| Brief an heir at once on every change | That is a call for each region and change in calm. Orders bring the last change, so only an heir that is two behind is told early. |
| Measure the link with padding before the orders | It would fill a narrow link just when the failover needs a commit. |
| Free a killed process's memory after its sockets close, through a second process that shares it | It helps only when the host lives, and the second process could outlast its node. |

**The price** is one whole schema in each heir's first briefing, and the memory for it. After a blackout, those bytes now travel between storage nodes, later and at the pace of background work.

**Safety.** An heir may have missed changes. It takes a revision only onto the version before or after it, and otherwise answers at once without that region (S2).
With that check relaxed to any earlier version, `NamedSchemasTest` finds a new owner with an old column's name under the present version.

## The larger first volley behind a narrow link

A leader's traffic in calm grows with its nodes, and was about 4 kB a second for each storage node on 480 hosts. So its link must carry a volley of that size, which stops at 2 MiB.
We tried the worst case, with no heir briefed, unlike tables of 900 fields, and all coordinators' links narrow. Each cell is one seed, and gives the longest queue on the link in seconds, and the elections.

| Storage nodes; Mbit/s | 8; 2 | 32; 2 | 32; 4 | 32; 8 | 80; 2 | 80; 4 | 80; 8 | 80; 12 | 80; 16 |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1.1; 2 | 1.3; 2 | 1.1; 2 | 0.7; 1 | Failed | 1.3; 1 | 0.7; 1 | 0.4; 0 | 0.3; 0 |
| After | 0.7; 2 | 2.1; 2 | 1.0; 1 | 0.5; 0 | 2.8; 3 | 1.4; 2 | 0.7; 1 | 0.5; 1 | 0.3; 0 |

**We had guessed that the old pace caused no election on such links.** It did, and the new one is about the same, but for a longer queue at 2 Mbit/s. `FirstVolleyTest` holds the links on which there is none.

## The rest of the leader's path

- **A kill** takes four Raft entries, of which two pass before all regions have owners, and 12 simulated ms with no timer. The fence already goes out before the revocation, and one entry revokes, seals and assigns. We found nothing to remove.
- **The wait before the revocation is not the leader's.** On the overloaded cluster, sockets broke 0.14 to 0.36 s after the kill, ports refused up to 0.25 s later, and the fences took 0.07 to 0.64 s.
- **A blackout** has its owners after 11 entries. In the simulator, nodes lose up to 0.25 s because they go round the coordinators while the leader waits for a disk node's word. That was left, since real cores are full then.
- **The leader is a small part of a blackout.** In a profile of a start on 16 cores, before these changes, its loop took 5 core-seconds of the first 35 s, and orders 0.6 of those. Decoding orders took the storage nodes 4.3.
  All coordinators took 26, of which 7 went to compilers.
