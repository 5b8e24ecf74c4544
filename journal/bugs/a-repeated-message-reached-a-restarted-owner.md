# A repeated message reached a restarted owner

**Found by** the simulator, at seed 13101327, the only failure of 8,000 new seeds.

**How it showed.** A write was stored and read, but its reply did not arrive. The owner restarted, the same message reached the new process, and that refused it. The gateway sent the write to the next owner, where it undid a later one.

**Cause.** [The earlier fix](a-restarted-owner-refused-what-it-had-stored.md) doubted another process's refusal only if the gateway itself had sent the try twice. By the trace and the code, the simulated network had repeated it.
One TCP connection cannot do that, so it was not seen on real processes.

**Fix.** A refusal by another process than the route's is never definite. An owner of 0.3.0 names no process, and is judged as before.

**What was dropped.** Keeping the simulator from repeating a write would have made it check less.

**Cost.** A write that reaches a restarted owner before its gateway has heard of the failover gets a 503, where it used to wait.

**Tests.** The seed, which `SimulationTest` keeps, failed before the fix. `PeerNetworkTest` had required the old answer for that case, and now requires the new.
