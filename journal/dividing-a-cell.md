# Dividing a cell without moving its copies

Cells were kept within one node of each other, and every copy had to lie in its owner's cell. A host that made another cell necessary therefore took nodes from all the others, and the copies followed.
On `PaperFleet`, the 25th host moved 12 times its share of the copies, and the 97th 29 times.

| Option | Result |
|---|---|
| New hosts wait until four of them can form a cell | Not built. A host that is added because the disks are full would take nothing. |
| Owners follow the majority of their copies | Not built. By arithmetic, a quarter of the copies would still move. |
| Divide cells at 17 disk nodes, and let the halves grow to 16 | Not built. Nothing extra would ever move, but every cluster would get smaller cells, with fewer heirs and fewer sources for a repair. |
| Each owner borrows disk nodes of its own choice | Not built. The owners of one cell would borrow different ones, so a failover would have copies to move. |
| One cell is halved, and each cell may borrow disk nodes up to 24 in all | Chosen |

What is promised is that a node's regions lie on at most 24 disk nodes, and not that those are of one cell. The two halves already meet that.

| Copies moved, as a multiple of the new hosts' shares | Before | Now |
|---|---|---|
| The 25th host | 12.1 | 1.26 |
| The 97th host | 29.1 | 1.19 |
| From 24 to 50 hosts, one by one | 2.20 | 1.33 |
| The same in three racks | 2.18 | 1.41 |
| From 48 to 74 hosts | 2.79 | 1.56 |

These are single seeded runs of `RepairUrgencyTest`. The rest above 1 has two causes. A borrowed disk node that is given up loses half of its regions, and is filled again.
And new hosts join only the small cells, so regions later move there from the full ones, with all three copies. Dividing whichever cell is busiest would cure the second, and was not built.
