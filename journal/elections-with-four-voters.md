# Elections with four voters

With one of four voters absent, a candidate needs every remaining vote. Three things had been seen or suspected: a takeover of 0.33 s where three voters took 0.18,
one election of 30 s on starved cores, and a wait for ever if the leader died while it added the arbiter.

## The takeover

The first figures were taken at a load average of over 100. These are three series of 20 kills amid appends, in one process, before any change.

| | Medians, ms | Worst, ms |
|---|---|---|
| Three voters | 86, 66, 91 | 120, 92, 182 |
| Four voters | 79, 83, 97 | 165, 137, 176 |

The arbiter won 11 of the 60 elections, and its handover then added about 50 ms. To prevent that, the leader could send each entry to the arbiter only once a coordinator has it.
That was not built: it would double the time of every commit while a coordinator is down.

## Starved cores

Three voters were restarted on one core beside ten busy loops. Ratis's own log showed a winner that took 0.9 s to load its classes, and then stepped down before it had sent anything,
since Ratis starts with every follower overdue. Followers now count as heard at the election. Three more changes came from reading the code, and their separate gains were not measured:

- A starting member's vote made a round of calls of its own. Among four voters, any answers since its start will do, and the model now takes the oldest.
- The first time-out of 0.1 to 0.3 s was also the wait for votes, round after round.
- Two candidates both lose, so the better one now refuses the other's pre-vote.

| Six restarts each | Terms used | Until a leader serves |
|---|---|---|
| Before | 9 | 8.4 to 11.0 s |
| After, two series | 6 and 6 | 10.0 to 12.1 s |
| Before, with the start-up cache | 11 | 3.3 to 5.8 s |

So no election is repeated any more, but this rig shows no gain in time. In one run that was traced, the vote was over within 2 s, and the starved winner took 9 s more to apply its log.
The 30 s never recurred. The first comparison gave only the old build its start-up cache, and so looked like a doubling.

## The leader dies while it adds the arbiter

A test that lets only chosen members get the change found three waits, where reasoning had found one.

| State | Cure |
|---|---|
| The followers have the change and the arbiter does not, so it cannot vote | The arbiter gets that entry first |
| The arbiter is ahead of one follower, and the other does not know it as a voter | The arbiter gets nothing further until both have the entry |
| The arbiter is not yet admitted, and wants to hear from all three coordinators | Two are enough, since its vote only adds to theirs |

A wrong guess: the second wait seemed simpler to cure by letting anybody vote for the arbiter, as plain Raft would. The model found two leaders in one term.
A coordinator votes for the arbiter, is rolled back, learns the term from the other two coordinators, and votes again.

## Two replaced voters

The runbook said that two destroyed voters could start at any addresses. In a test, two coordinators that had both moved never found each other. Members now pass on where their peers answer.
