# When the leader's host falls silent

**Problem.** On [200 hosts](two-hundred-hosts-again.md) this cost 3.6 s, against 1.2 s for any other host. The election took up to 1.5 s. The new leader then asked
its witnesses, and took 0.9 s for that, of which its own clock counted 0.3: its loop was behind with all that had waited for a leader. The failover met the same queue.

| Option | Verdict |
|---|---|
| Each follower has the other try the leader's host as soon as a probe is 50 ms late, and the winner judges before it does anything else | **Chosen.** It is the usual evidence under the usual limit, only gathered sooner. |
| Take the election itself as proof | Not built. A coordinator's process can stall alone. |
| Followers fence the host's logs | Not built. It would stop a sound host on the word of a minority. |
| Followers agree on a successor after 400 ms and not 500, and Ratis's own time-out is 600 to 900 ms and not 400 to 700 | **Chosen.** A follower whose random time-out came first forgot its leader, and so blocked the agreement. That was found by reading, and not seen in a log. |

`tallow bench coordinator` gained this fault. With 40 hosts of stand-ins, on three cores of a busy machine, two runs each:

| Seconds | Before | After |
|---|---|---|
| From the stall until every region is reassigned | 1.26, 1.21 | 0.81, 0.76 |
| Of which from the election until the verdict | 0.38, 0.38 | 0.16, 0.12 |

The two changes were built together, so the first row's remainder, about 0.2 s, is only inferred to be the election's.

Followers time the silence by the leader's probes. Probing them every 100 ms broke the bound on an idle coordinator's messages, so it is 175 ms. A later try with 125 ms broke it too, with 41 calls a second against 40.

A wrong result: the first runs showed no gain. The stand-in witnesses had not been told that the host's gateway was off, and vouched for it.

## What coordinators spend

Three coordinators with 80 storage stand-ins, on the same three cores, in the first two minutes. One run each. Compilers are left out, and took 0.1 to 0.3 cores more.

| Change | Load | Cores before | After |
|---|---|---|---|
| Members poll each other every 250 ms, but a follower its leader every 50, together with the next row | None | 0.38 | 0.24 |
| Confirmations, trims and disks' duties wait up to 100 ms for another's entry | 6,000 regions, 300 changes a minute | 0.38, with about 49 entries a second | 0.30, with 33 |

An entry costs about 3 ms over the three coordinators while Ratis's code is cold, whatever it holds. Manifests do not wait, since that would slow a backlog's flushes.

Two more were not measured by themselves. A cluster of over 300 nodes is reviewed every 100 to 200 ms while all are on time; reviews had been 8.5% of the loop's samples
with 1,000 hosts. A region whose orders change touches no index; that had been 4.4%. The rest of that profile was flat, with no item over 8%.

**The benchmark's own fault.** Stand-ins refused a dropped table's last flush. Its regions stayed marked, and each asked the leader ten times a second for the rest of the run.
At 300 changes a minute that took the leader from 33 entries a second to 330, and its loop from 8% to 12%. The [77 to 92%](cheap-schema-changes.md) at 1,000 hosts include it
if tables were parked by then.
