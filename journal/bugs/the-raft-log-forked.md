# The Raft log forked

With aimed timing, a prototype made the old leader apply an entry that neither other member had, in 19 of 320 rounds. Six of those
entries were acknowledged. The old leader then neither caught up nor stopped.

Ratis 3.3.0 checks an append's term under its lock, lets go, and only then extends the log. A vote in between compares the candidate
with a log that is about to grow, and the append is acknowledged all the same (RATIS-2644).

## Options

| Cure | Result |
|---|---|
| Check the term again before the reply | The prototype: 0 forks in 400 rounds. The stale append still reaches the log, at any later time. |
| Pass messages to Ratis one at a time | Chosen, with the check above for elections that the member starts by itself |

The first cure is too narrow. From reading Ratis, the same gap allows two more faults. While the stale append waits, a new leader's append that
begins at the same index counts as its repeat, and is acknowledged without being stored. And a stale append that runs last cuts off the
new leader's entries. Neither can happen when one message is finished before the next begins. A leader has one append under way to each
follower, so the lock is contended only during elections.

`ForkTest` holds a follower's thread in that gap, and forked the log in its first run without the cure.

## What else the reading found

| In Ratis | Effect here | Now |
|---|---|---|
| An append without a predecessor commits one index more than it compared | A follower could commit its own stale first entry, and then refuse the leader's for ever | `RatisInbox` lowers the commit index |
| A late repeat of an append forgets every later change of members, though the log keeps them | It would matter once members change | An append that a later one has overtaken is refused |
| A follower that has applied a stale entry answers "inconsistent" for ever | It served a wrong catalog | It stops, and says to empty its folder |
| A heartbeat's reply advanced the match index (RATIS-2605) | Fixed in 3.3.0 | |
| A leader never lowers the match index of an emptied follower (RATIS-2523) | | `RatisSender` already did that |
| A candidate lets go of the lock between winning and taking office | That one thread would have to sleep through a whole further election | Left as it is |
