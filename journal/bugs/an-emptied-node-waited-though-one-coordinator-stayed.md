# An emptied node waited though one coordinator stayed

**Found** by a model-run outside test of upgrades. Both followers had moved. On the leader's host, which had the old list, an emptied disk node or coordinator stayed `down`.

**Cause.** The node wanted the cluster's id from most of its list, or from a note of a moved leader, and the leader had not moved. A coordinator ignored notes.

**Fix.** One listed coordinator's word is enough if another node of the host has the same id in its label. Coordinators use the notes too.

**Test.** `MovedCoordinatorsTest.anEmptiedNodeTakesTheWordOfTheOneThatStayed` and `anEmptiedCoordinatorFindsTheTwoThatMoved`.
