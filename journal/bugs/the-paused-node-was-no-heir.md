# The paused node was no heir

**Found by** running `tallow check crash-during-ddl`, whose variant `target_killed` failed before its second fault in two runs of four.

**Cause.** The scenario was wrong. It paused a fixed survivor, and waited for the failover to give it a region. But the victim's 160 regions form four groups, and a group shares an heir,
so nothing promises each of three survivors a region. The fixed node got from none to all 160. `leader_killed` had the same flaw. The choice of heirs is as in 0.3.0, whose three passes were luck.

**Fix.** The scenario pauses all survivors, kills the one that was given the most regions, and wakes the others. Its limit of 3 s is the same, and more nodes stand still within it.

**Not built.** Asking who the heir is. No public interface says, and `tallow check` uses no other.

**Left.** Heirs can be lopsided. They are named among the nodes that are at ease at that moment, and named again only when one has twice the average. That costs balance after a failover, and no answer.
