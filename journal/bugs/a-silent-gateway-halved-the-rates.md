# A silent gateway halved the rates

**Found** by a model-run outside test of the console, in Chromium. With one of two gateways stalled, all rates and their history halved with no note, and Queries
said "No statement is running."

**Cause.** `OtherGateways` dropped those that did not answer, and nothing told how many there were. A gateway that had never got the list of nodes took itself for the only one.

**Fix.** Answers carry how many were asked and who was silent. `system.traffic` and `system.tenants` have `gateways_missing`, and `system.queries` has a row in the
state `unknown` for a silent gateway. The console marks such rates `≥` and adds a note.

**Test.** `ConsolePartialViewsTest.whatLacksASilentGatewaySaysSo`.

**Not chosen.** Failing the query, since these tables are most wanted in bad times. **Cost.** A program that reads `system.queries` can meet a row whose `id` is null.
