# A walk of nested BETWEENs

**Found by.** A model-run outside test of the guards.

**Symptom.** 29 nested `BETWEEN`s in an unused `WINDOW` or a `DEFAULT` stalled the gateway, and ran it out of memory.

**Cause.** The parser uses the operand of `BETWEEN` twice, and `NamesUsed` walked each use.

**Fix.** It visits each part once.

**Test.** `RepeatedOperandsTest`.
