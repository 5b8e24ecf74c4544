# A suspended UNDROP that stopped its table

**Found by** a model-run outside test of the core.

**How it showed.** An operator suspended the `UNDROP` of a truncation at its step `swap`. The table took no write and answered no query until the procedure was resumed. A hold on `rollback` did the same.

**Cause.** That step has the table's regions released, and a suspension or a hold could stop any step.

**Fix.** A step says whether it interrupts service, and then nothing keeps it from running. A suspended `swap` opens the regions again and rests; once resumed, it begins afresh.
Refusing the suspension was weighed, but the operator would then lose the race against the commit.

**Test.** `SuspendedUndropTest`. Both its cases failed before the fix.

**Cost.** One more component in the step, which an older coordinator ignores. A hold on `rollback` no longer stops that of an `UNDROP`.
