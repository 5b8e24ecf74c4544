# A restart soon after a coordinator's death stopped all failovers

**Found** by an outside test of three coordinators without an arbiter, on six hosts. One's host died, another restarted 10 s later, and a storage node's regions then stayed closed.

**Cause.** A restarted coordinator needs both peers, or a pact with one. A pact was made only after 45 s.

**Fix.** With four witnesses, or when the absent member's process is known to be gone, it is made after 2 s. [The journal](../the-waits-that-safety-needs.md) has the options, and the proof for what remains.

**Test.** `AbsencesTest.withFourWitnessesAPactIsMadeWithinSeconds`.
