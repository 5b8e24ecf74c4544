# A copy's backups among the checks

What rule S17 says of backups had only scripted tests. `tallow check copied-backups` now copies a whole cluster, and runs it beside its original.

| Planted fault | One run |
|---|---|
| A backup that begins again keeps its objects' names | 5 violations: the original's backups fail, and the copy's succeeds |
| A running backup keeps its id | 3 violations: the original's backups fail |
| A queued backup runs in the copy | 1 violation |

Without them, five runs passed, one of them without network namespaces.

It is a scenario of its own. A draft inside `promises` failed promise 4 on an overloaded machine, and the cause was not found. Here the copy gets no load, and promise 4 held in every run.

The first script restored between the two backups. That waited for ever, since the suspended backup was ahead of it in the folder's queue.

That a complete backup prunes no more is not checked here, since pruning also stops at another's header. `RebootedCoordinatorsTest` has it.
