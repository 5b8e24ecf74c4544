# Many hosts, after the fixes

## The questions

[On 480 hosts](four-hundred-and-eighty-hosts.md), 0.6.0 was blind for 50 s after a blackout. We have since changed what we blamed for that, but one machine cannot show whether we blamed the right things. Its stand-ins [hid a collapse](a-hundred-hosts-and-a-thousand.md) once.

1. Does a cluster of 960 hosts form and carry its load? If fewer machines are to be had, the run takes the most that are.
2. Is every acknowledged row there after all hosts really lose power? The last run only killed them, which keeps unsynced writes.
3. Do all gateways become healthy together after a blackout, and do the hosts still idle while they wait for orders?
4. Do the promised times hold: 30 s for a host, a rack or the leader, and 60 s for a blackout?
5. Do moves come to rest?
