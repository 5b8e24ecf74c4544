# Two checks that forgot their keys

**Found by** a model's reading of the manual.

**Showed.** A `COPY` out and in merged two rows within one microsecond if they were far apart in the output. `DO UPDATE` stopped refusing a repeated key after about 700,000 rows.

**Cause.** Each check kept a bounded set of keys, and emptied it in silence.

**Fix.** Both use `ClashSearch`, which keeps a 128-bit hash of every key, on disk past 100,000 rows.

**Test.** `NanosecondsTest.aCopyFindsAMergingPairHoweverFarApart` and `InsertSelectTest.aKeyIsRefusedHoweverLateItRepeats`.

**Cost.** Such a statement takes 24 bytes of the gateway's disk for each row, and may learn of a distant pair only at its end.
