# A late arbiter undid an accepted loss

**Found by** an outside test of the operator's tools. The arbiter started after the acceptance, with the abandoned history and a higher term. It won an election, all coordinators stopped, and a table that was made after the acceptance was lost.

**Cause.** Nothing marked a voter's log as abandoned. The two histories had even used the same terms for different entries.

**Fix.** An acceptance begins [an era](../eras.md), which every other voter joins with an empty log.

**Test.** `ErasTest`, on real Ratis members.
