# A four-byte cell for widened floats

**Problem.** Turbines hold 7.3 as a 32-bit float, and collectors print it widened: 7.300000190734863. No 4-byte cell gave that double, so it took a cell and 8 bytes of tail in the log, on the network and in the memtable.
Stored chunks have long known this form. A prototype cut the reference load's disk by a third at a tenth of its scale, in one run.

## Options

| Option | Verdict |
|---|---|
| Give the code for six decimals a new meaning, as the prototype did | Old log records would need another reader, and the memtable holds cells of both versions side by side. It also fixed the decimals at three, which turns 50000.1 into noise. |
| The float's own 32 bits | There is no room left to tell the kinds apart, and a flush would have to search for the decimals again. |
| The tail's code with the sign bit set | Chosen. No row reaches 256 MiB, so no earlier cell has that pattern, and one reader serves all versions. |

The remaining 28 bits hold 1 to 4 decimals and a 26-bit mantissa, which is more than a float has. The builder takes the fewest decimals that give the very same bits, and otherwise uses the tail as before.
Floats that were printed with 8 or 15 digits get no cell, since they would need a code of their own and are dear to check.

A batch with such a cell has version 3, so a node of 0.5.1 would refuse it and not misread it. Gateways make them only at cluster version 6.

## Result

| Marge's ten signals | Before | After |
|---|---|---|
| Bytes a sample in a batch, with tags | 10.2 | 5.8 |
| Bytes that one process wrote for 105 million samples, twice each | 1,058 and 1,063 MB | 640 and 636 MB |
| Parsing, best of 400 rounds, ns a sample | 34 | 35 |

The second row compares 0.5.1 with all changes of that day. Its processor time fell from 40 and 37 s to 36 and 34, on a machine too busy to say more.

`WritePathsTest` now writes such floats in every way. It catches two planted faults: a float cell taken for an offset into the tail, and a flush that forgets that the digits were a float's.
