# Outgoing connections took the ports that Tallow had picked

**Found** by an outside review of a run on 480 hosts. `tallow optimize` failed on 7 of 452, after a wait of 120 s.

**Cause.** `Ports` picks from 10,000 to 18,400, and assumed that the kernel never gives those to outgoing connections. That depends on `ip_local_port_range`.

**Fix.** A picked port in the kernel's range is held by a bound socket that does not listen. The kernel passes over it, and a server can still listen there. Picking outside the range would not do, since a common setting covers all ports from 1024.

**Test.** `PortsTest.aPortInTheKernelsRangeIsKeptFromConnectionsButNotFromItsServer`.
