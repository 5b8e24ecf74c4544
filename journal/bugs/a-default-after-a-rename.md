# A default after a rename

**Found by** a model-run outside test of the procedures.

**Showed.** `RENAME kw TO rated, ALTER rated SET DEFAULT 2050` dropped the default.

**Cause.** The binder found no column under the new name, and sent no default. A renamed key was widened as a field for the same reason.

**Fix.** Each action looks its column up as the earlier ones have left it.

**Test.** `ChangedColumnsTest.laterActionsFindARenamedColumn`.
