# A column of zones was read only at the top of a file

**Found by** a model-run outside test of the clients.

**Showed.** A British file that began in winter had its summer rows stored an hour late.

**Cause.** The check saw the first 200 lines, and judged by the first row whether times had offsets.

**Fix.** `StatedZone` sees every row of the survey.

**Test.** `CsvValuesTest.aStatedZoneIsCheckedInEveryRow`.

**Cost.** A file that names a zone and also has offsets has its times read again.
