# An import misread numbers and years

**Found by** a model-run outside test of the clients.

| Showed | Cause | Fix |
|---|---|---|
| A frequency of `49,987` was stored as 49987 | The separator, or any other column, counted as proof of the style. Files do mix styles. | `FileStyle`: a mark means thousands only if some number in the file surely has one, or if another column proves the style and this one also has plain numbers. Otherwise the import asks. |
| `--missing -9999,0` made every zero a NULL | The option is a list, split at commas | With decimal commas, a comma between digits is refused there |
| `dd.MM.yy` put 98 in 2098 | Java's base year is 2000 | `TimePattern` turns at 1969, as the other spellings do |

Asking about every `1,817` would stop most spreadsheets with thousands. What remains is a file of mixed styles whose column has both `49,987` and `50`, and no other number of decimals.

**Tests.** Six new cases of `CsvValuesTest` failed before. `DeclaredTablesTest.numbersOfEveryTypeFollowTheFilesStyle` now has a number that shows the thousands.
