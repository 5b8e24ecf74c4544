# Files removed under a running disk node

Found by a model-run outside test of the core.

**How it showed.** A disk node whose folder was emptied stayed `up` and acknowledged writes. After three in turn, every row was gone.

**Cause.** The journal wrote and synced through an open handle, which works on a deleted file. Objects' names were trusted from memory
until the next scrub, ten minutes later.

**Fix.** Before each group, and each second for every file with entries, the journal checks that the path still leads to the file that it has open,
and that the file is no shorter than what was synced. If not, the node refuses everything and exits. Repair in place would be wrong: its boot id
vouches for the open segments, and only a restart withdraws that. Missing objects are repaired in place, as damage is. A repeated put and
a handover, on whose word a peer deletes its copy, look for the files. The process also exits when its folder's lock file is gone.

Reading the last frame back would have needed no new method in `Volume`, but would have made a flipped bit fatal.

**Tests.** `LostFilesTest`.

**Cost.** Two `stat` calls for each sync of the journal, and up to 256 listings a second. With `--role all` the whole process exits.
