# A time minus a parameter

**Found by** a model-run outside test of the clients. asyncpg could not send a time for `time - $1`.

**Cause.** `ArithmeticOperators.partnerType` chose an interval unless the text began with a year, and a statement that is only described has no text.

**Fix.** The other side of a subtraction has the time's own type, as in PostgreSQL. Only a text that is no time is still read as an interval, so `now() - '1 hour'` keeps working.

**Test.** `ParametersTest`.

**Cost.** A driver that asks for types first must write `now() - $1::interval`, as it must for PostgreSQL.
