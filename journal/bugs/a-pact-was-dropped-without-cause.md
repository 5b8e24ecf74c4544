# A pact was dropped without cause

**Found by** CI: `RatisConsensusTest.twoMembersRestartInTurnWithEmptyDisksWhileTheThirdIsLongAbsent` timed out. On a loaded machine it did so in 2 of 96 runs.

**How it showed.** With one coordinator long absent, a second restarted, and the two waited for the third. Nothing was lost.

**Cause.** The holder of a pact reviews it every 45 s, and a new pact needs a partner that is admitted. The review dropped a sound pact in three ways.
It compared the witnesses as a list, whose order changes when one stops answering. It took a slow witness for one that had voided the pact.
And it acted when it ended, though the partner might have restarted meanwhile.

**Fix.** Witnesses are compared as a set, and only a witness's own word makes a pact void. A review only marks the pact, which is dropped when the partner next answers as admitted.
Whether a pact counts is decided as before, so S15 is unchanged.

**What was dropped.** Holding the old pact until the new one vouches would close the last gap, a second or so after a real change of witnesses.
But the partner voids only the pact that it last heard of, so the old one could vouch after that.

**A wrong guess.** 3 of 250 runs still failed, in ten processes at once, and looked like a second fault in S15. Two processes had picked the same ports, and their members had met. The tests now claim their ports.

**Tests.** Three cases of `AbsencesTest` failed before the fix. The test that found it is unchanged, and then passed 240 of 240 runs.
