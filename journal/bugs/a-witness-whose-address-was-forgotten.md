# A witness whose address was forgotten

**Found by** a model-run outside test of the core. It showed in the only run, and has not been repeated. The same restart without a new boot id passed, and so did a form without the wait after the reboot.

**How it showed.** Of four hosts, one was silent for a minute. Another host's coordinator restarted as after a reboot, and won the election. 59 s later its host died and the silent one woke.
Disk nodes on three hosts ran, yet there was no leader until the dead host's disk node returned. Nothing was lost.

**Likely cause, from reading the code and not seen in logs.** A rebooted leader forgets the address of each node that does not call it (`Relocation.forgetAddresses`), so the silent disk node has port 0.
The next `Absences.review` makes that address a witness. When the node returns it has no leader to register with, so `PactWitnesses.makeVoid` reaches only two of the three that it needs.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** None yet.
