# An operation's idempotency key changed with the release

**Found by** reading the code behind a known issue: a restore that was repeated through gateways of 0.5.1 and 0.6.0 ran again. The same was about to happen between 0.6.0 and 0.7.0, to `restore --all`, `archive start` and `hand-over --cancel`.

**Cause.** The key was bound to the operation's `toString`, which changes when its record gains a component.

**Fix.** `Operation.keyText` keeps the texts of 0.6.0, and a test pins them.

**Still open** for a restore through a gateway of 0.5.1. Its text and that of 0.6.0 differ, the leader sees only a hash, and a gateway cannot know which release took the first try.

**Test.** `OperationKeysTest`.
