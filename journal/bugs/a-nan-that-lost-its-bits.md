# A NaN that lost its bits

**Found by** a model-run outside test of the clients. `fff8000000000123`, sent as a binary parameter or by binary COPY, came back as `7ff8000000000000`.

**Cause.** Binary values are spelled as text so that one parser reads them all, and every NaN was spelled `NaN`.

**Fix.** `NanText` spells any other NaN with its sign and fraction, as `-NaN(0x8000000000123)`, and the parser of doubles reads that.

**Test.** `ParametersTest` stores three NaNs both ways. It cost nothing. Results in text still say `NaN`, as PostgreSQL's do.
