# The removal of a node that wakes

Not fixed. A model-run outside test of the operator's tools found it, by waking a stalled disk node 0.2 s after `nodes remove`.

## How it shows

On four hosts the removal ends as `rolled_back`, but the node stays drained until `nodes undrain`.
On three hosts it runs until it is cancelled, and new tables get two copies meanwhile. `WokenRemovalTest` shows both and is expected to fail.

## Cause

`RemoveNode.Check` marks the node as draining, and `Forget` has no rollback. Only the child drain takes the mark back, and it has succeeded by then.
`DrainDisk.requireOtherHosts` lets a silent node through once. If it wakes, the drain waits for a further host, and `Forget` never runs.

## What was considered

Time ran out before any of these was built.

- `Forget` could roll back through `Drain.Rollback`, which needs no new stored step. But it does not record whether an operator had drained the node before, and would undo that drain too.
- The leader could cancel a removal whose node answers, which would end the wait on three hosts.
- `DrainDisk` cannot simply give up when hosts are too few: it does not know a removal from a plain drain, which should outlast another host's outage.
