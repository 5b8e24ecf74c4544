# Upkeep for years of data

Three jobs cost more with all the data that a cluster holds, whether or not any had changed. The options were weighed by their counts of operations, and were not timed.

**The scrub** reads 8 MB/s, so a pass over 4 TB takes six days. It began again at each start, and a node that restarted more often never reached its newest regions.
It now notes its last object every 30 s. A random starting point would need no file, but would promise nothing. A pass that takes under 30 s writes nothing.

**Lost files** were found by listing 256 folders a second. A node now looks for 16 single files a second, each in another folder, and lists all folders once if any is gone.
A lost folder among 900 is thus found within a minute, where it took 4 s. A single lost file waits for its turn, for a read or for the scrub, like a damaged one.

With 1.5 million tiny objects, an idle disk node then used 0.08 cores, against 0.06 with few objects, 0.22 in 0.4.0 and a target of 0.05. That was one run on overloaded cores.
The scrub was allowed 512 such files a second, and is now allowed 128. The node then still used 0.10 cores in its first minute, and 0.04 over four later ones.

A profile showed little work in the upkeep itself, but 0.4 s for each of the collector's marking cycles, which visited two objects for each name. Names now lie in one array for each region, with a running digest.
The live heap fell from 92 to 35 MB, and the first minute to 0.05 cores. These are single runs, and the second had a quieter machine: with few objects, it used 0.02 cores against 0.06.

**An incremental backup** read every old object from the cluster and from the folder, to compare them.

| Option | Why not |
|---|---|
| Trust the name | A cluster that returns to a cold copy gives the same names to other objects |
| Compare sizes | It misses other rows of the same size, and a file that was written over |
| Store checksums in the backup's index | The cluster's side would still have to be read |

An open region now remembers each file that it has read back, with its size and time of change, or its ETag. Later backups ask only for those, and read the file again after 15 to 30 days.
Nothing is stored, so a return to a cold copy forgets it all, as it must. The price is one more full comparison after a region moves or its node restarts, and decay under an unchanged stamp can last a month.
