# A lone coordinator on an older folder

Known from the docs, and reproduced by a model-run outside test of the operator's tools.

**How it showed.** After one start on an older copy of the coordinator's folder, the disk nodes had deleted the newer table, and the right folder could not bring it back.

**Cause.** Disk nodes delete what the coordinator does not name, and a lone one has no peer to show that it is behind.

**Fix.** A lone coordinator stamps each disk node's duties with its boot id and index. The node keeps the stamp and shows it when it asks again. A stamp of another life
beyond the index at which this one began, or an id that was never given out, stops the coordinator. Until a disk node has asked, it grants no lease and commits no manifest.

Having disk nodes merely keep unknown regions was not enough: the older coordinator gives their ids out again, and its flushes delete newer objects.
Comparing with the present index was not either, since every start commits a little. For that reason the finding is also kept in a file.

**Tests.** `OldCatalogGuardTest`, `LostFilesTest.aLoneCoordinatorIsShownItsLastStampAfterAPowerLoss`.

**Cost.** Two hints in messages, and a 20-byte file that a disk node syncs at most every 2 s. After a lone coordinator's start, flushes and new leases wait up to 2 s.
A folder that lacks only the last 2 s of changes, and no region or log, is not noticed.
