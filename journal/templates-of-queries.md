# Templates of queries

**Problem.** A dashboard sends a few statements again and again, with other times and devices. [The earlier cache](planning-once.md) still parsed each text and bound its
`FROM` and `WHERE`, which walks every column of the table several times. It served only plain queries of one table, and each tenant had its own entries.

## Options

| Option | Verdict |
|---|---|
| Patch new values into a finished plan, as a prototype did | Not built. The binder types, folds and rounds by value, so every such place would need a second implementation. |
| Keep the bound tree, and bind only the conditions of `WHERE` again | Chosen. The usual binder gives each literal its meaning, and a condition may stand in a subquery or a view. |
| Keep finished plans of joins too | Not built. Their plans follow the rows that they read first. |

A text is cut into its shape and its literals without a lexer. A piece may vary only once the parser has been seen to read exactly that piece as a literal, inside a condition and nowhere else.
Any table suits in which the query's names find the same columns, so tenants and versions share a template. A query of one table keeps its plan too, for as long as its conditions fix the same tags.
A gateway copies the encoded output of such a plan, and a storage node keeps the decoded one.

## Result

Twelve tenants with tables of 200 fields answered four shapes of last-hour query over HTTP, at 65 to 150 a second. The old and the new cluster ran at the same time on two cores, with the quick compiler only,
on a machine whose load was over 100. Each pair is one run. The new builds also hold that release's other changes, so the differences are no better than about 20%.

| Processor time of a query, in ms | Gateway: 0.4.0, new | Storage nodes: 0.4.0, new |
|---|---|---|
| Templates | 2.24, 2.68; 2.19, 1.79; 1.90, 1.47 | 1.42, 1.37; 1.29, 1.39; 1.41, 1.39 |
| With kept encodings, and a few streams as loops | 2.44, 1.96; 2.25, 1.76; 2.25, 1.68 | 1.25, 2.12; 1.11, 1.44; 1.83, 1.69 |
| The same, for a join | 4.30, 4.64 | 5.83, 7.09 |

So templates save about a fifth of a gateway's time in five runs of six. The second step shows no gain of its own, storage nodes show none and were dearer just after their start, and joins gain nothing.

## What is left

The guess that planning was most of a gateway's cost was wrong. In a profile after the first step, planning from a template is 12% of its time, of which binding the conditions is 8.
Sending the reply is 10%, the call to the storage node 10%, and reading the request 11%. The rest is spread over futures, turns and accounts, none above 3%.
On a storage node the scan itself is 18%, asking the disks whether the log is open 9% and their answers 6%. Decoding was 5%, and the plan's columns are sorted twice for 2%.
One object for each request's state, as writes have, has not been tried for scans.

## Is it right?

`TemplatesTest` compares rows, errors, scans and names in use with a fresh plan, between changes of columns, views, zones, users, parameters and the clock. Its literals include quotes, comments and line breaks.
It failed when a literal that also stands outside its condition was allowed to vary.
