# One quick round hid a host's slow links

**Found** by `DoubtfulHostTest.aHostThatIsSlowOnlyToTheDisksIsEmptied`, after other changes gave one of its seeds a new run. The host was emptied after 16 s, where 15 are allowed.

**A wrong guess.** We blamed the end of relaying through coordinators. With that undone, the slowest of 60 seeds still took 13.9 s.

**Cause.** The log moved to another disk. Calls to that disk took a relay for 0.7 s, until its first direct answer came. One round to the disks was quick meanwhile, so `LogTimer` forgot the slow ones and rested for 2 s.

**Fix.** A quick round that follows a slow one must be confirmed a second later. Over 60 seeds the host is now emptied in 7.5 to 11.4 simulated seconds, where it took 9.2 to 16.4.
