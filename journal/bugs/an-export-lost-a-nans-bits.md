# An export lost a NaN's bits

**Found by** reading the fix for binary parameters. `-NaN(0x8000000000123)` was exported as `NaN()`, and imported as the usual NaN.

**Cause.** An export reads JSON, where every NaN is `"NaN"`.

**Fix.** With the header `Tallow-NaN: bits`, which the export sends, a gateway spells other NaNs with their bits, and the import passes that spelling on.
Without it replies stay as they were, since programs compare with `"NaN"` and arithmetic can set a NaN's sign.

**Test.** `ImportExportTest.aNanKeepsItsBits`.

**Cost.** Releases before 0.4.0 cannot import such a cell, and their gateways export every NaN alike.
