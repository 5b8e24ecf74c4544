# One loop for each node, handed its world

## Problem

Most of the 25 bugs collected from HBase, GreptimeDB and IoTDB need two things to happen in an unlucky order: a late
report after a crash was handled, a wake-up before its wait, a pause exactly at a log roll. Real processes meet such
orders once in hours, and cannot replay them.

## Options

| Option | For | Against |
|---|---|---|
| Blocking code on virtual threads | Reads top to bottom | The JDK has no public way to schedule virtual threads from a seed, so no run can be replayed |
| A model of the protocols, checked apart from the code | Exhaustive at small sizes | Says nothing of the code that ships |
| One thread for each node, callbacks, and an injected clock, network and disk | The shipped code runs in the simulator; no locks; a message crosses no thread | Callback style; a slow task delays the node's probes |

Only the third was built. The first two were rejected by argument, not by measurement.

## Result

A run of 13 nodes for 20 simulated seconds is about 30,000 events and 0.12 s of one core.

The first 1,500 seeds had five failures, all "a failover never finishes". The first guess was a hole in the sealing
rule (S12). The trace showed a fault in the harness: an injected sync failure hit a disk node while it was starting,
and the simulator left that process alive and deaf, where a real one exits and is restarted. The harness now restarts
it. The next 6,000 seeds found a real fault four times: an object deleted while it was being written or copied took the
whole disk out of use.

Seeds 1 to 100,000 then passed at 3cd6910, with the stronger faults described below.

## Can it fail?

Each rule was removed in turn, by a one-line change that was never committed, and seeds 1 to 300 were run.

| Rule removed | Seeds that failed |
|---|---|
| S1: answer before the entry commits | 21 |
| S2: take late commands | 0, then 39 |
| S5: serve old versions | 43 |
| S6: ignore marks | 7 |
| S7: commit without waiting for marks | 8 |
| S8: release without draining | 16 |
| S9: resend to the same epoch | 0, then 14 |
| S10: acknowledge on one copy | 9 |
| S11: roll after revocation | 1 |
| S12: trust a restarted replica | 0, then 26 |
| S13: no check before reads | 5 |
| S14: trim the log early | 297 |
| S14: commit any manifest | 2 |

The guess that random faults would reach everything was wrong for three rules. S9 needed a connection that breaks while
its request is still on the way, and hotter rows. S12 needed four faults within half a second, which is now one drawn
fault. S2 needed an invariant of its own. The second figures are from after those additions.

## What surprised us

- All nodes draw from one random stream, so any change to the code turns a seed into a different run. Three of the five
  failures vanished after an unrelated commit, and had to be explained at the commit that showed them. `ONCE_FAILED` is
  therefore a weak guard, and each real fault also needs a test of its own.
- An assertion thrown inside a future's callback is swallowed. Violations are recorded, and thrown after the event.
- Raft is replaced by an ideal log, since Ratis has its own threads and clocks. S15 is tested only on real Ratis.
