# An InfluxDB dump did not import whole

**Found by** a model-run outside test that followed the guide.

**Showed.** One value in Latin-1 stopped the whole import, and the advised `--encoding` then garbled all other text. The history of a field with a quote in its name went into a column of its own.

**Cause.** The import decoded the file before it cut it into lines. The parser kept the backslash of `\"` in names, which InfluxDB's export writes and InfluxDB drops.

**Fix.** A file in UTF-8 is sent as bytes, and the server refuses only the bad lines. Another encoding is converted first. Names of tables and fields lose a backslash before `"` or `=`. Tags keep it, as in InfluxDB, so a name with `\"` is never predicted.

**Tests.** `ImportExportTest.aByteThatIsNoUtf8CostsOnlyItsLine` and `LineParserTest.namesLoseTheBackslashesThatInfluxDbsExportAdds` failed before.

**Cost.** A collector that sends `\"` in a field's name now writes to another column. The changelog has the step.
