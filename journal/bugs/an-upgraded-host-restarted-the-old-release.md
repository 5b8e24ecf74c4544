# An upgraded host restarted the old release

**Found** by a model-run outside test of the operator's tools. After `roll` and `--turn-on`, `tallow host` restarted a killed node from its own
release. That node never joined, and no write was taken again.

**Cause.** The supervisor started nodes from its own class path, and no step of the upgrade replaced it.

**Fix.** A node restarts from the release in its `command` in `cluster.json`, which every release writes. A supervisor that starts keeps a node on a newer release.
A running supervisor of 0.2.0 or 0.3.0 is taught the same by an agent, which `roll`, `restart`, `replace` and `--turn-on` load before they change anything.
So a node runs a new release only under a supervisor that will restart it so, on every host.

**Rejected.**
- A step in the docs, which came first: nothing checked it.
- Ending the old supervisor: systemd then kills its nodes and starts it again.
- A second supervisor beside it: they race, and the second is outside the service.
- One release for the whole folder: the old release's `roll`, which is the way back, would not change it.

**What stays.** A service that still names 0.3.0 or earlier, and starts again, runs no new code at all. `roll` says beforehand that the service must change, but cannot check it.
I first took the new `roll` to mend such a host; it needs a leader, which that host may have taken away.

**Test.** `UpgradedHostTest`, with two installations and a stand-in for the old supervisor. The first script passes with the real 0.2.0 and 0.3.0.
