# A leader whose clock is behind ended the undrop window

**Found by** a model-run outside test of the core.

**How it showed.** The leader's clock was two hours behind at a `DROP TABLE`, and was then set right. The table was purged at once, and `UNDROP` failed.

**Cause.** The drop was dated by the later of the leader's clock and the time of expiry. But that was the earlier of the leader's clock and a witness's, so it could never be later.

**Fix.** The leader keeps every host's clock (`HostClocks`). Things expire by the lower median, and a drop is dated by the upper one, so one wrong clock makes neither early.
The second latest clock was weighed and rejected: among 1,000 hosts, two that are ahead are likely.

**A bug in the first fix.** It made a drop wait until a second host had answered. A model-run outside test of the fix switched off a cluster's only other host, and drops waited for good.
A drop now takes the leader's clock meanwhile, and is dated again once the time is known (`UndatedDropTest`).

**Tests.** `UndropTest.aLeaderThatIsBehindDoesNotShortenTheWindow` failed before the fix. `HostClocksTest` covers two to four hosts.
