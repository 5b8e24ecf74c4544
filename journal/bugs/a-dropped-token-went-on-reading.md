# A dropped token went on reading

**Found** by a model-run outside test of tenants' isolation, through a driver's cursor, and by one of the clients, through a streamed `/sql` result and `COPY TO`. Each also gave rows that were written after the drop.

**Cause.** Rights were checked when a statement was bound, and never for its later pages.

**Fix.** Each step of a statement checks the token. That is not enough, since a driver that fetches few rows is served from the page at hand, without a step. So a change of the catalog also interrupts
the statements of dropped tokens, and whoever keeps their rows drops them. An admin listing checks the token again before it answers.

**Cost.** One look-up for each page, and one for each running statement when the catalog changes.

**Test.** `DroppedTokenTest`. Its case of `COPY FROM` passed before the fix too.
