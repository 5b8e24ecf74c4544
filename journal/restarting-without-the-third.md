# Restarting a coordinator while another is away

## Problem

Under S15 a coordinator that has started waits for both peers, since its own disk may have forgotten a vote or an entry. So with one
coordinator down for repair, any restart of another stopped all failovers until the third returned. The documented way to take a host
out of use led straight there.

## Options

| Option | |
|---|---|
| Disk nodes witness the latest term and who was left out | [Tried later](two-coordinators-of-three.md). Disk nodes can be rolled back too, so it needs a quorum of them, a new stored record, and a way to find them without a leader. |
| Shrink the Raft group to two, and grow it again | Not built. A restarted member cannot trust its stored configuration either, so the same question returns. |
| **A pact between the two that remain, kept only in memory** | Chosen. It stores nothing, and travels in the polls that the guard already makes. |

The third member matters to a restarted one for a single reason: the two of them may have decided something that the other peer never saw.
So each remaining member asks its partner to have no dealings with the third. Once the partner has promised, and the holder has caught up with
it, the holder has seen everything, and can vouch for that for as long as it runs. A restarted partner learns its promise again from the same
answer that lets it start.

## What it does not cover

- If both remaining members restart at once, no pact survives. They wait for the third, or for `force-start`.
- In a cluster of three hosts, a holder whose whole host dies before the third returns leaves its partner bound. The next section says why.

## When the holder dies and the third returns

The partner went on shunning the third until the holder answered, so two sound coordinators committed nothing.

**Coordinators alone cannot have both** that progress and a restart without the third. Let A vouch, and B restart on an old disk while C is down. In one history
B had kept its promise. In another, A was only cut off, and B had committed entries with C. A and the restarted B see the same in both, so whatever lets them go on in the first loses entries in the second.

| Option | |
|---|---|
| Drop pacts | Any two that keep running would go on, but every restart while a host is in repair would stop failovers again. That is the commoner case. |
| Let a promise lapse after a time | Safety would depend on clocks |
| B records on its own disk that it broke its promise | That disk is the one that may be rolled back |
| Take a refused connection as proof that A's pact died with it | A firewall refuses too, and a dead host is silent |
| **Record it on disk nodes** | Chosen. Three record it and all but one are asked, so two have both seen and been asked, and one of them has its disk. |

With four witnesses, both cases survive the loss of any host. With three, the same argument applies to whole hosts: only A's and B's are up in one case, and only B's and C's
in the other, and B's cannot be trusted. We kept the restart, so there voiding needs the disk node of A's host. Pacts made before cluster version 3 have no witnesses, and bind as before.

A record was at first not copied to a replaced disk; [now it is](bugs/a-void-pact-forgotten-by-new-disks.md).

## The search

`GuardModelTest` runs the real guard inside a three-member Raft with atomic messages. Any member may restart, and one may come back with any prefix of its log.

| Terms, restarts, extra entries, pacts | States | |
|---|---|---|
| 2, 2, 1, 1 (in every test run) | 1,552,152 | Safe |
| 2, 1, 1, 2 | 9,015,820 | Safe |
| 3, 2, 0, 1 | 2,511,507 | Safe |
| 2, 3, 0, 1 | 801,213 | Safe |

Searches with more of several things at once did not finish.

The search found a real fault in the first version: the member that was left out could itself confirm the pact. Five rules were then taken out one
at a time, and it found each: catching up with the partner's log, catching up with its term, shunning the third, waiting for the promise, and that
only an admitted member promises. It did not find a sixth, that a member promises to one pact at a time, at bounds 2, 1, 1, 2. That rule
stands on argument, and a unit test holds it in place.

## A deposed leader froze for five seconds

With hosts failing 5 s apart, one election in about sixteen took 3.5 to 4.1 s where the others took 0.6 s. The first guess was split votes or the
pre-vote's stickiness, and the second a dropped connection. Neither was right, and eight stalls of a coordinator alone, without load, never showed it.

Ratis's own log did. A leader that wakes steps down while it holds the server's lock, and waits there for up to 5 s for its appenders to end. An appender that has just
been told of a later term takes the same lock to say so. For those 5 s the member neither votes nor follows, which matters only when a second
one fails. The transport now reports the later term itself, and gives the appender an ordinary failure. Sixty stalls inside one process did not
reproduce the race, so its test holds the lock to line the threads up.
