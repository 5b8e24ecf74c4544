# A drain never ended after the copies were lowered

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A cluster went from three copies to two. The drain of a disk node then waited for its regions to be taken, and nothing moved.

**Cause.** Repair looked only at regions that were short of copies, and these had enough without the draining node.

**Fix.** It also looks at regions on a draining node, and leaves that out if enough disks remain. The node hands over what it has, as in any drain.

**Test.** `LastCopyTest.aDiskLeavesAfterFewerCopiesAreWanted` failed before the fix.

**Cost.** None. Other surplus copies stay.
