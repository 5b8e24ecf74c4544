# Two coordinators of three do nothing

**Mostly closed** [by an earlier pact](the-waits-that-safety-needs.md). It was known from [the design of pacts](restarting-without-the-third.md), and model-run testing from outside showed two cases on real processes:

| Case | Result |
|---|---|
| One coordinator dies, and another restarts 5 s later. Then a storage node dies. | Its regions take no write. |
| All processes of four hosts are killed, and one host stays down. | Nothing serves. |

**Cause.** Under S15 a coordinator that has started needs both peers, or a pact, which is made only after 45 s of absence and is lost if both of its members restart.
The second case has another cause behind that one: S12.

A change to S15 was built and tried. It cures the first case and not the second, and it is not merged.

## Seats

The idea left from before was that disk nodes witness the latest term and who was left out. Two forms were given up on paper:

| Form | |
|---|---|
| Witnesses store the highest term and entry | Every commit without the third would need them, for as long as it is away |
| One set of witnesses for the whole group | A member with an old disk knows an old set, so changing it takes three phases |

In the form that was built, each coordinator holds a **seat**: a random id and three to five disk nodes that fail apart.

1. It takes the seat once both peers have stored it, and it has synced all that they held then. It takes a new one after each start, and when a witness goes.
2. A vote or an acknowledgement counts only when the third member has given the same, or the third's seat is void at its witnesses. The sender waits 250 ms for the third, at most.
3. After voiding, the message is sent again. The peer may meanwhile have restarted on an old disk, and found the seat still standing.
4. Two members need not hear the third if the witnesses uphold both their seats: each has all that was decided unless it was rolled back, and only one can have been.
   One seat is enough if its holder has not restarted since taking it.

| Witnesses | Record a void seat | Uphold a seat |
|---|---|---|
| 3 | 2 | 3 |
| 4 | 3 | 3 |
| 5 | 3 | 4 |

Disk nodes need no change, since they already record void pacts. Seats begin with cluster version 4.

### The search

The model ran the real guard and the real rules of seats, in a Raft where a vote or an entry can be taken and yet not count. Any member could restart, and one could come back with any
prefix of its log. It also checked that two members with seats commit after both restart. It had no pacts.

| Terms, restarts, extra entries, new seats | States | |
|---|---|---|
| 2, 2, 1, 0; the first leader forgets | 4,260,329 | Safe |
| 2, 2, 1, 0; a follower forgets | 4,714,846 | Safe |
| 2, 1, 0, 1; the first leader forgets | 1,809,704 | Safe |
| 2, 1, 1, 1 | | Not finished in 10 minutes |

Seven faults were planted, one at a time, and it found each: counting without voiding, counting a reply from before the voiding, trusting one seat from before a restart,
taking a seat without catching up, taking it on one peer's word, ignoring the seats that the peer keeps, and asking one witness fewer.
The fault of taking it on one peer's word showed at bounds 2, 2, 0, 1, where the sound rules were not searched.

### On real processes

The machine had a load average of 90 to 160 on 32 cores. Each row but the first is one run.

| | Result |
|---|---|
| The first case, five times | A write is taken after 0 to 14 s. Without seats, none in 70 s. |
| The second case | A leader is elected, but no write is taken in 100 s |
| C misses a `CREATE TABLE`. A dies, B and the disk node of its host are rolled back or emptied, and B and C start. | Nothing commits in 25 s. When A is back, the table is there. |
| A is down, C has kept running, and B starts on an empty folder | A schema change commits after 18 s, with every table there |
| The coordinators of a 0.3.0 cluster are replaced one by one | Schema changes commit at each step, and no seat is made |

### What it would cost

- A commit waits for the slower follower. That was not measured.
- Two coordinators can go on without the third only once its seat is void. On four hosts, if a coordinator's host and the one without a coordinator fail within a second or two, commits stop until one returns
  or a start is forced. Today they go on. No design has both: if only hosts A and B know that they went on, then C, the fourth host and a rolled-back B cannot tell.
- Each voided seat leaves an empty file on its witnesses, for good.

## Why the blackout still stops

The two coordinators elected a leader, and three of four failovers then waited: "too few disk nodes vouch for the log of lease 1; no answer from [disk-2]".

Let a segment lie on X, Y and H. All restart, and H stays down.

| History | X and Y hold |
|---|---|
| Entry n was never written, and all disks are intact | Entries up to n − 1 |
| X and H acknowledged entry n before Y had it, and X's disk was rolled back | Entries up to n − 1 |

No other host took part in that write, so all that run see the same in both. A seal that ends the first history loses an acknowledged write in the second.
**While a write counts on two hosts (S10), no rule for sealing can go on here**, with any number of hosts. Y's lag is the usual state, since the third replica rests for up to 400 ms.

On four hosts or more, a change to S10 could: four replicas of which three acknowledge, or a seat for each replica, so that a write waits for all three. Either makes every write dearer, and neither was built.

On exactly three hosts nothing can, for logs or for coordinators. Hosts X and H must go on while Y is down, and leave no trace elsewhere. A rolled-back X and Y then look like two sound hosts after a blackout.

## Tests

`RatisConsensusTest.aMemberRestartsJustAsAnotherStops` and `twoMembersStartWithoutTheThird` are expected to fail. They cover the coordinators' part only.
