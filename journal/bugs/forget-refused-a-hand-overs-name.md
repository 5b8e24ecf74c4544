# `archive forget` refused a hand-over's name

**Found by** a model-run outside test of site changes.

**How it showed.** A hand-over names its history as `HISTORY@ROUND`, and `restore` takes that name. `archive forget`, two steps later in the manual, answered that there is no such history.

**Cause and fix.** It compared the whole text with the ids. It now reads the name as a restore does, before its checks that the history is not in use.

**Test.** `ArchiveTest` forgets a history by such a name, and is refused for the cluster's own.
