# Settling on a leader that can work

Every rule here only withholds a request, waits longer or asks for a hand-over. None changes who may vote or what counts as committed. The new fields are hints, so they need no cluster version.

**Orders are paced by pings, not by their replies.** An owner holds its reply for up to 0.5 s while regions open, which looks just like a full link. A ping behind the orders is answered as soon as they have arrived.
We rejected one window for all owners on paper: a silent rack, or cold nodes after a blackout, would close it for everybody. So each owner has its own pace, and the leader's link is measured against the idle followers.

**Patience grows only on proof of a false alarm.** Counting elections would slow the answer to real failures in a row. A deposed leader that still runs is the proof, so that leader adds the step and the others adopt it.
The first version failed `SwampedLeaderTest`. We first blamed steps that got lost between members. A trace showed that followers waited only for a leader whose last answer said that it led, and a swamped leader may never give that answer.

**Large packets get a trial of their own.** An idle log sends nothing large, and failed orders do not say which end is at fault. Padding every poll would cost 1.5 Mbit/s for each follower, where the trials cost each voter about 0.07 Mbit/s for each peer.

**Ratis has no way to change its wait for votes.** It does read the time-outs of a first election afresh, so `RatisSettings` sets the private flag that selects them. `ElectionTest` fails if a release of Ratis changes that.

**A thousand hosts on a narrow link.** We ran `tallow bench coordinator --storage-per-host 2 --fields 100 --seconds 20` with all traffic limited to 200 Mbit/s and 60,000 packets a second. A fifth of the packets were dropped, and there were 18 leaders in 330 s.
Many gave the role away themselves, since each found its own host cut off. Those hand-overs [now have a brake](bugs/cut-off-leaders-passed-the-role-round.md), which was tested only in the simulator.
The benchmark did not notice, because the same process led again when it looked. It now counts terms.
