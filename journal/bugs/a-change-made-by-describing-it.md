# A change made by describing it

**Found by** reading the portal for other effects that come too early.

**Showed.** Parse, Bind, Describe and Sync of `DELETE ... RETURNING *` deleted the rows, though no Execute came.

**Cause.** A portal is described by starting it, so that its columns are those of its rows.

**Fix.** The Describe of a change waits for the next message. Only its own Execute starts it. Otherwise the statement is merely bound.

**Test.** `OneOutcomeTest.describingAChangeDoesNotMakeIt`.
