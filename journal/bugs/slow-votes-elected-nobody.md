# Slow votes elected nobody

**Found** by a model-run outside test of slow coordinators. With syncs of 0.5 s on all three, one pause of the leader left the cluster without a leader for good.

**Cause.** A voter syncs before it answers, and Ratis drops a vote that comes after its fixed 0.6 to 0.9 s.

**Fix.** `SlowVotes` times the votes, late ones too. Candidates then wait twice as long, and voters rest for a random time before they stand themselves.

**Test.** `ElectionTest.followersElectThoughEveryVoteIsSlow`.
