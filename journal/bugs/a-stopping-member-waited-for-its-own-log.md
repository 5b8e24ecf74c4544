# A stopping member waited for its own log

**Found by** a run of CI that never ended, on a commit that had passed half an hour before.

**How it showed.** The coordinator's tests printed nothing, and the machine was idle. The only trace was the folder of `RatisConsensusTest.twoMembersRestartInTurnWithEmptyDisksWhileTheThirdIsLongAbsent`: the last word was committed, and every member but the leader had closed its log. The test's `@Timeout` interrupts a thread, and the fixture waited in `join`, which ignores that.

**Cause.** Ratis 3.3.0 closes its log under the write lock, and waits there for the thread that evicts cached segments. That thread takes the same lock. It is woken by a read that misses the cache, and has work once more than two closed segments are cached. Each term has a segment, and a stopping leader's senders start again from the log's first entry.

A server does not wait for its member to close. Only a start that is refused for the wrong number of coordinators did, and could have hung without its message.

**Wrong guesses.** I first suspected a sender whose restart throws before it reports its end. 3,279 groups, most with two terms, then stopped without a hang. With up to 25 terms each, one of 24 groups hung within minutes, and a thread dump showed the two threads.

**Fix.** `LocalMember.close` ends the evicting thread first, outside the lock. Ratis has no call for that, so it reads a private field. A cache so large that nothing is evicted would have cost memory for the sake of the last second. The module's tests now run on a thread of their own, so a time-out always ends them, with a thread dump.

**Test.** `StoppingTest` queues both threads behind the lock, and hung before the fix. With it, the run that had hung stopped 5,540 leaders.
