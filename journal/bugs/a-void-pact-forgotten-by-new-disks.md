# A void pact forgotten by new disks

Known from a reading of the design.

**Cause.** A witness kept its record of a void pact on its own disk only. After its witnesses' disks were replaced in turn, a holder that had been cut off all along could have upheld it.

**Fix.** Disk nodes pass these records on when they compare folders, so a node has its peers' records before it is `up`. A record too many only makes a pact void.
A node that holds no region has no peers, and learns none.

**Test.** `LostFilesTest.aWitnessOnAnEmptyDiskKnowsOfVoidPactsBeforeItIsReady`. The whole chain of faults was not run on real processes.

**Cost.** One hint in a reply.
