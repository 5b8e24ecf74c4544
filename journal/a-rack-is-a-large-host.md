# A rack is a large host

**Problem.** Twenty of 200 hosts paused together, and a tenant was blind until they woke: seven regions had all three copies among them.

## Two copies, or three in two racks

When one of three racks is away, a log could take its third replica in a rack that already has one. But two replicas acknowledge a write, and both could then be
in one rack. So racks get exactly the rule that hosts had: never two copies in one, and two copies while only two are up. No safety rule had to change, and S12's
argument holds with "rack" for "host". This was reasoned, not measured. With disk nodes in fewer racks than there are copies, labels are ignored and the operator is told.

## Where the label lives

It is a hint in `NodeIdentity`, which every role already carries. Segments hold identities, and a 0.2.0 node drops what it does not know, so equality leaves the rack out
and placement always looks up the present one. The leader stores no label before version 3, or coordinators of two releases would hold different states.
A node therefore registers once more when it sees that version.

## Logs that are already open

Labels can appear under an open segment, and a quiet log may never roll. The leader tells the misplaced disk with its duties, and the disk tells the writer as a
draining one does. Without this, the simulated cluster did not serve again after losing a rack.

## Figures

In the simulator, on 11 hosts, every table served 0.6 s after a rack of three fell silent, and 1.0 s after one of five with the leader. With labels ignored, none of the three cases served within 30 s.

## What went wrong

Registering once more lost acknowledged writes, in 2 of the first 300 seeds with rack faults. A restarted storage node could report its rack before it asked for a lease.
The leader then knew its new life already, took the request for a repeat, and handed it the last life's lease, whose log it wrote over. Only a request for a lease can now begin a storage node's new life.
