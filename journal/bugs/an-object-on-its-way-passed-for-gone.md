# An object that was being written passed for gone

Found by the simulator, at seed 4004012, the only failure of 8,000 new seeds.

**How it showed.** A disk node logged an object as damaged, "its file is gone", and would have fetched it again. Nothing was lost.

**Cause.** Before it vouches for a region's objects, a node lists their folder. It took every name that the listing lacked for a lost file, even one that it had not held when it began.

**Fix.** It looks only for those that it held then. The others are judged as before, by what it holds at the end.

**Test.** The seed failed before the fix and passed with it, at that commit. `SimulationTest` keeps it, though later changes give it another run.
