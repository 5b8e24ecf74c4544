# Resending across a split

**Problem.** A write whose reply was lost got a 503 if its region split meanwhile, since [a resend](resending-a-batch.md) had nowhere to go.

**Options.**

- *Name the parent in the resend,* and have each child record its parent. That needs a new field in a message and in the manifest, and a list of ancestors for a second split.
- *Let any region take the ids in the manifest that it opens.* A child opens its parent's last manifest, and its first epoch is one more than the parent's last, so the marks of tries stay comparable. This was chosen.

The gateway must know that the new regions are children. Only a split replaces a table's regions without a change that writes must see, so it checks that the batch's version still holds.
It then deals the rows out under the batch's id. If the parent had stored the batch, every child answers "done". Otherwise each child stores its part.

A restored region may take the ids of its backup. No gateway resends those, so the worst outcome is a 503 for a resend in the first seconds.

**Repeated first tries.** A real connection delivers a request once, so a region used to search its ids only for a resend. The simulator now repeats writes too, and a repeat undid a later correction.
A region keeps the highest serial that it has taken from each gateway, and searches whenever a batch's serial is no higher. That costs the usual batch one look-up.
