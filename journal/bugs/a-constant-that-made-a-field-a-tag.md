# A constant that made a field a tag

**Found by.** A model-run outside test of the connectors.

**Symptom.** 14,400 kWh for 4,800, where one branch of a `UNION` had `'unknown'` in the place of the other's `status`.

**Cause.** A constant text in any one branch made its column a tag in all branches, which split the other branch's series by its field.

**Fix.** A column is a tag only if it stays the same throughout each series of every branch, which `SteadyValues` decides.

**Test.** `TimeWeightedTest.noValueHoldsWhereRowsAreHidden`.
