# A restarted owner refused a write that it had stored

Found by the simulator, at seed 1130403, the only failure of 1,000 new seeds.

**How it showed.** A write was stored and read, but its reply did not arrive. The owner lost power and started again. The same try then got "not serving" from the new process,
so the gateway sent it to the next owner, where it undid a later write.

**Cause.** S9 lets a batch be sent again after a definite refusal. The refusal answered the try's copy that went around the cut.
An owner takes a serial number once, but a new process has forgotten them, so it knew nothing of the first copy.

**Fix.** A write names its owner's boot id, and the reply names that of the node that answers. Both are hints. Once a try has gone by two paths, a refusal counts
only if the two agree, and is otherwise an unknown fate, which ends in a 503. An owner of 0.3.0 names none, so its refusals of such tries are unknown fates too.

**What was dropped.** Doubting every refusal of a copy needs no new field, but most copies arrive too late for their 0.1 s and are refused, so each cut would have failed the writes in flight.
Doubting every refusal by another process fails writes that went only once, but [proved to be needed](a-repeated-message-reached-a-restarted-owner.md).

**Tests.** `LostReplyTest.aCorrectionOutlastsACopyThatTheRestartedOwnerRefuses` failed before the fix, as did the seed, which `SimulationTest` keeps. `PeerNetworkTest` has the cases of the rule.
On real processes, the run `restarted-owner` of `tallow check lost-replies` reported 143 violations without the fix, and none with it.
