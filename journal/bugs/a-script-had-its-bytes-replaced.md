# `tallow sql` replaced bytes that are not UTF-8

**Found by** a model-run outside test of the clients.

**Showed.** In a script saved as windows-1252, `Hörn` and `Härn` became one key, and the exit code was 0.

**Cause.** `new String(bytes, UTF_8)` replaces what it cannot decode. The JVM does the same to arguments, and the line editor to typed text.

**Fix.** A script is decoded strictly before any of it runs. An argument of any command, or a typed statement, that holds U+FFFD is refused.

**Test.** `SqlCommandTest.bytesThatAreNotTextAreRefused`.

**Cost.** A U+FFFD that is meant has to come from a script, or from `chr(65533)`.
