# A fourth voter

After a blackout, three coordinators waited for all three. Two majorities of three share one member, and that one may have come back on
an old disk. With hundreds of hosts, one always stays down after a power cut.

## Options

| Option | Result |
|---|---|
| More cases for the pacts between three members | Four known waits remained after two releases of that. No pact can help when all restart at once. |
| Five voters | Majorities still share only one member, so the same guard is needed |
| Four voters with plain majorities | Safe in two prototype models, each under one further condition. A prototype ran it with four full coordinators. |
| Three coordinators and an arbiter | Chosen. It has both conditions: a starting member learns the term from two peers, and no vote is granted twice in a term. |

The price is that three of four must answer, so two dead voters of four stop the leader, and a commit waits for the second follower.

## Joining a running group

The prototypes began with four voters. A real group begins with three, and a disk may be rolled back to before the change. That member
then counts two of three as a majority. So the rule for four applies only when a *peer* has applied the entry that added the arbiter. Ratis
forgets its commit index at a restart, so each member records that in the file `four-voters`. Until a peer says so, the rule for three holds.

`FourVotersModel` searches every state of three terms, with one rollback and the change at any point, and calls the real guard. It finds a
leader without a committed entry if members claim four voters before the entry commits.

A wrong guess: the model should also have failed when one peer's word counted for two. It did not. Once four voters are in force, the
majorities and the single vote are enough by themselves, and the second peer is slack.

## What Ratis needed

| In Ratis | Cure |
|---|---|
| A member ignores a candidate that its log does not list, so an emptied coordinator could not elect the only current survivor | The vote is passed in under the voter's own name, once a peer vouches for the arbiter |
| A member that is not yet listed shuts down at its first time-out, and one that waits to be added cannot vote | An empty arbiter first asks two coordinators which case it is in |
| Priorities make a candidate wait for every higher-ranked peer, dead ones included | Not used. The arbiter holds back its own candidacy, and hands over by itself. |

Coordinators do not store the arbiter's address. It calls them, so a copy of the coordinators never calls the original's arbiter (S17).

## Times

These ran on a machine with a load average of over 100, so they only compare.

| | Three voters | Four |
|---|---|---|
| The leader is killed amid appends, until a coordinator leads: median and worst of 12, in one process | 0.18 s; 0.30 s | 0.33 s; 0.54 s |
| All restart but one, which stays down: worst of 10, in one process | Never | 1.6 s |
| `tallow check second-failure`: a plain blackout; with a host down and an old disk; with an empty disk | | 16.2 s; 16.2 s; 17.9 s |

A takeover is slower with four. When the arbiter has an entry that both followers lack, it takes two elections. How much of the difference that explains was not measured.

A second run of that scenario, at a load average of 160, failed. Three restarted voters took 30 s and three terms to elect a leader, two destroyed hosts cost 6.5 s where the first run took 1.0,
and a stalled gateway closed its connections. Votes wait for fresh answers with a patience of 0.4 s, which starved new processes may miss, but that cause is a guess. Two queries in that run also saw part of a block.

## Left open

The arbiter cannot be removed. [Elections with four voters](elections-with-four-voters.md) follows up the times above.
