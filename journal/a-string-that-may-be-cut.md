# A string that may be cut

**Partly superseded:** [only the lines in doubt are refused now](bugs/one-message-cost-the-rest-of-its-batch.md).

A string of line protocol may hold line breaks. So when a line is cut off inside a string, the next quote in the body seems to close it, and the lines between become text:

```
m s="cut off
other s="
#4 is hot"
```

This is a cut line and a good one. It is also one valid line and a comment, and was stored as that with a 204.
[Three](bugs/an-unclosed-string-swallowed-good-lines.md) [earlier](bugs/a-string-that-ends-like-base64.md) [fixes](bugs/a-cut-line-swallowed-later-lines.md) weighed ever more signs: up to 16 later quotes, the table's name, and a timestamp. No sign can decide a body that has two readings.

| Option | Result |
|---|---|
| More signs | Leaves some body that is read wrongly in silence |
| Refuse all strings of several lines | Log messages and certificates are valid, and InfluxDB takes them |
| Refuse only the doubtful line, and go on at the next | If the string was whole, its text is stored as lines, which lets a log message forge rows |
| Refuse the doubtful string's lines, and go on after its quote | If it was cut, parsing resumes inside another string, with the same result |
| Refuse the body from the doubtful line on | Chosen |

**The rule.** A string is doubtful if it spans lines, and its last quote follows ` name=` or `,name=` and could close it. Every string's opening quote stands in such a place, so no cut string can end at another string unnoticed. The rule looks at no other quote.

**The price.** A whole string that ends in this way is refused too, with the rest of its request. So are the lines after a cut, if the next string begins with a line break or otherwise looks like a line's end.
The old signs saved most of those lines. Now the client gets a 400 that counts them, and a collector drops them. Base64 is not affected, since `AQ==` and a lone `AQE=` are no field's name. An indented `AQE=` was refused at first, though no table's name precedes it.
A last line such as `Authorization: Basic AQE=` is still refused. It is no valid line, but sparing it would let a cut string swallow lines up to a malformed one.
An import of CSV sends such a text by `INSERT`, and an export as line protocol stops at it.

**What cannot be seen.** A cut that leaves a valid body with one reading, as when the next quote ends a comment. That is like 123 cut to 12, and the guarantees state it.

**Tests.** Before the rule, 14 new cases of `LineParserTest` failed. Among them was `aCutStringNeverChangesWhatOtherLinesStore`, which tries 5,000 random bodies.
