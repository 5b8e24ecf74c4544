# The console rounded numerics

**Found** by a model-run outside test of the console, in Chromium. `12345678901234567.891` showed as `12345678901234568`, and a TTL of 1,234 days as 1,230.

**Cause.** Only integers kept their text when a reply was parsed. The TTL went through the format for latencies, which has three digits.

**Fix.** Before parsing, every number that JavaScript would spell in another way is quoted. That also keeps `1.50`, `-0` and arrays' elements. A TTL is shown in the
largest unit that divides it.

**Test.** `ConsoleEditorTest.numbersKeepEveryDigit` and `aTimeToLiveIsNotRounded`.

**Not chosen.** Widening the reviver: a browser that does not give it the source text would go on rounding in silence. **Cost.** None.
