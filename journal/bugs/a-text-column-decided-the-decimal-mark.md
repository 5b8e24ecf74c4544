# A column of text decided the decimal mark

**Found by** a model-run outside test of the clients.

**Showed.** One cell `"3,17"` in a list of alarms made every `817.625` into 817625.

**Cause.** Every column had a say in the style of numbers, tags and text too, and one cell outweighed the separator.

**Fix.** Only columns of numbers have a say. In a file of commas, one with decimal commas no longer settles the others: the import asks.

**Test.** `CsvValuesTest.onlyColumnsOfNumbersTellTheDecimalMark`.

**Cost.** Some files with quoted decimal commas need `--decimal comma`.
