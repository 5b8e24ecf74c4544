# A restarted owner refused a write that it had stored

**Still open.** Found by the simulator, at seed 1130403, the only failure of 1,000 new seeds. It has not been run on real processes, and no fix has been tried.

**How it showed.** A write was stored and read, but its reply did not arrive. The owner lost power and started again. The same try then got "not serving" from the new process,
so the gateway sent it to the next owner, where it undid a later write.

**Cause.** S9 lets a batch be sent again after a definite refusal. A refusal by another life of the node is not definite. The answer most likely came from the try's copy that went around a cut:
an owner takes a serial number once, but a new process has forgotten them.

**A likely fix.** The reply names its boot id, as a hint. If that is not the route's, the gateway takes any refusal for an unknown fate.

**Test.** `RestartedOwnerTest` is expected to fail. It depends on its seed, and a scripted one should replace it.
