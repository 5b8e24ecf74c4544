# Two Prometheus series became one

**Found by** a model-run outside test of tenants.

**Showed.** `m{value="a"}` and `m{exported_value="a"}` became one row, with a 204.

**Cause.** The label `value` is stored as `exported_value`, which is also a name that a label can have.

**Fix.** A label that is `value` or `time` after any number of `exported_` gets one more, so no two labels share a tag.

**Test.** `SampleEncoderTest.noTwoLabelsShareATag`.

**Cost.** Labels that arrive as `exported_value` or `exported_time` go to a new tag, and so start new series.
