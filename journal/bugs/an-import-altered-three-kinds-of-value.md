# An import altered three kinds of value

**Found by** a model-run outside test of the clients.

**Showed.** `24-Jan-13` under `--time-format ymd` became 2013. `1:30` beside a column with `PM` became 01:30. 9007199254740993 was rounded in a column of doubles.

**Cause.** A month in words overrode the order, only a clock was joined to a date, and the digits went to the server as a float.

**Fix.** A stated `ymd` holds. A column of AM and PM joins the time. A whole number that an existing column would round stops the import, unless `--types` says double.

**Test.** `CsvValuesTest.readsTheTime` and `aWholeNumberIsRoundedOnlyOnRequest`.

**Cost.** A column of AM and PM that is no part of the time needs `--types`.
