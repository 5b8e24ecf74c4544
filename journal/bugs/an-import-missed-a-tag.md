# An import missed a tag, and files overwrote each other

**Found by** a model-run outside test of the clients.

**Showed.** Three files with the heading `Turbine` went into a table with the tag `turbine`. 60 of 180 rows remained, and each import exited with 0.

**Cause.** Headings were matched exactly, so the column became a new field. Nothing noticed that the file then lacked a tag.

**Fix.** A heading finds its tag or field in another case, unless that is ambiguous. A file that lacks a tag of its table is refused, since a misspelled heading loses
rows in the same way. `--without-tags` says that it is meant.

**Test.** `ImportExportTest.aHeadingFindsItsColumnInAnotherCase` and `aFileThatLacksATagOfItsTableIsRefused`.

**Cost.** A job that imports files without one of the tags needs the option.
