# An export got its name before it was on disk

**Found by** a model's reading of the code.

**Showed.** It was not seen. After a loss of power, the name could have held an empty file in place of the one that `--force` replaced.

**Cause.** `ExportFile` renamed without syncing the file or its folder.

**Fix.** It shares `DurableFiles.rename` with the cluster's own small files.

**Test.** None shows the loss, which needs a power cut. `strace` shows the two syncs around the rename.

**Cost.** An export waits for the disk at its end.
