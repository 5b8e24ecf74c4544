# A disk node that stayed unready

**Found by** one failed run of `StoredClusterTest`: "not ready after 138 s: disk-3". Its logs were gone, and 188 further starts were fine.

**Cause.** The test opens the stored cluster on random ports, and that cluster was made on ports of the same range. One or two ports further on, a disk node is at another's former address.
The leader [took it for that other, restarted](one-machine-as-two-hosts.md), and opened segments that named `disk-3` with its neighbour's boot id. Their writers were content, since the neighbour answered.
The real `disk-3` then waited for ever for those segments to be sealed. The Raft log of a stuck run shows this.

On those two ports, 0.3.0 stayed unready in 8 of 12 starts. With one node to an address, all of 12 were ready. That the failed run had such ports is an inference.

**A wrong guess, and a second bug.** A seal names its replicas as they were when it began, so it put back an address that had changed meanwhile. So did a roll that arrived late.
That was not the cause here, but it left a replica unreachable, or let another process answer for it. The leader now gives both the present addresses.

**Tests.** `TakenAddressTest` holds the first fix. Both cases of `MovedDiskTest` failed before the second. A test that shifted the ports of a new cluster passed on 0.3.0 in its one run, and was not kept.

**Cost.** One look-up for each replica of a seal or a roll.
