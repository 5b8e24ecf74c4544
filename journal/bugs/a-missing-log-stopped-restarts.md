# A missing log stopped restarts

A model-run outside test of the operator's tools moved a node's log away and killed the node. `tallow host` never started it again.

The supervisor read the log for its message before it started the node, and a failed read skipped the start. `ClusterFolder.stopped`
now reports an unreadable log in its message, and reads only the last 64 KiB. `StoppedNodeTest` shows it. The fix costs nothing.
