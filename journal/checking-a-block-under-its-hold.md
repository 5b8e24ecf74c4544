# Checking a block under its hold

A block used to compare its rows, commit, and only then hold its tables. It now holds them first. The price is that queries and writes also wait while a correction is staged, so the regions are flushed before the hold, and a hold ends after 20 s.

The obvious home for the checks was the stored step `CheckWrites`. But a leader of 0.5.0 that took over there would commit corrections that nobody had staged. A new step would be unreadable to it.
So the checks run in a second pass through `AwaitMarks`, told apart by a hint.

Holding before the commit opened a new gap: a late copy of the previous block's rows names the very version that is now held. A region therefore takes a block's rows only under a version that it has never served.

No check can promise that the disks still have room a moment later. Letting a stuck block give up its rows would leave a table half changed if the waiting drop were then cancelled.
Instead the block stays, and changes that remove tables for good run beside it.
