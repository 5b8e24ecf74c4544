# An import reads the whole file before it writes

**Problem.** What a CSV file means often shows only late in it. `01/02/2023` is settled by the first day above 12, `1,234`
by the first number with another count of decimals, and a column of whole numbers by its first fraction. The Kelmarsh
status log has different events in the same second, of which a table would keep only one.

Guessing from the first rows is one pass, but a wrong guess shows after rows are stored, and rows cannot be deleted one by one.
So there are three passes: a survey that keeps every reading still possible for each column, a check for rows that
would overwrite each other, and the writing. If two readings survive and differ on any row, the import stops and names the option.

The check for overwrites would need memory for every key. It writes two hashes and a line number for each row into
files of about a million rows, and searches those one at a time.

**Apostrophes.** Exported text must not run as a formula, and text such as `123` or the empty string must come back as
text. Quotes cannot carry that, since many programs quote everything. The spreadsheets' leading apostrophe does. Stripping every
leading apostrophe on import would turn `'s-Hertogenbosch` into another town, so one is stripped only where the export
would have added it.

A spreadsheet set to semicolons does not see the quotes of a comma-separated cell, and would run the middle of `x;=1+1;`.
Quoting alone was therefore no fix. A formula's sign after any separator or line break gets an apostrophe as well.
