# Parquet failed with a `noexec` temporary folder

**Found** by a tester, also in 0.6.0. A gateway of `tallow server` answered a request for Parquet with `UnsatisfiedLinkError`, so `tallow export` failed. `tallow import` failed too, and blamed the file.

**Cause.** Only storage nodes loaded Zstandard at their start, from a folder that allows code. Gateways and imports left it to unpack itself in the temporary folder.

**Fix.** If that folder allows no code, a gateway loads Zstandard at its start from its own folder, and an import loads both codecs from the user's home. Elsewhere they still load at their first use, so no start does more work. An import that finds no folder names the cure.

**Test.** `NativeCodeTest`.
