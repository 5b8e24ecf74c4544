# A dropped field came back with the reserved NULL

**Found** by a model-run outside test of [the fix for the reserved NULL](an-accepted-loss-showed-the-reserved-null.md). The lost history gave a field a default, set it to NULL and dropped it. After `accept-loss`, it read -9223372036854744559.

**Cause.** A flush mark listed only the present schema's fields, while older objects still held the dropped one.

**Fix.** Each mark also lists the fields of the mark before it, up to the limit on a table's columns.

**Test.** `LostFlushTest.aNullStaysNullThoughTheDropOfItsFieldIsLostToo`.

**What stays.** A manifest of 0.5.0 lists no fields (`accept_loss_shows_reserved_null_of_old_release.py`). Mending every field under such a manifest was not built: tables that never had a default would lose their stored summaries, and use up to twice as many columns.
