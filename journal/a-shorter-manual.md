# A shorter manual

**Problem.** The manual had 49 pages and 82,000 words in one folder, and grew with every fix. A design review found the same rule on many pages, and sentences so packed that they needed the code to be understood.
An [earlier cut](thresholds-and-the-manual.md) had moved thresholds out, and they had come back with each new mechanism.

| Option | Verdict |
|---|---|
| Pack the sentences more tightly | Not tried again. It had made the passages that the review could not read. |
| Move the internals into the journal | Not taken. The journal describes the code of its day, and a contributor needs today's rules. |
| Fewer topics on each page | Chosen |

The pages are now guides, reference and internals. Heirs became a section of placement, and racks one of deployment. These kinds of text went:

| What | Where it is now |
|---|---|
| Thresholds and special cases of health, repair, pacing and the engine | The constants and comments in the code |
| Each scenario's steps and conditions, and the benchmarks' options | `--help`, and the scenario's class |
| The import's rare doubts, and the risks of racks | The messages, which name the option or the risk |
| Second statements of a rule | A link |

Every safety rule kept its number, its reason and its tests, but lost some of its rarer cases. `git show 11a2ef1a:docs/internals/safety.md` gives the longer text, and likewise for the other pages.

The internals gave about 11,000 words and the pages for users about 4,000. Those are mostly behaviour that a program can meet, which has no other home.
Checking and simulation were not merged, since they share no text. No newcomer has tried the result.

`LinksTest` now checks each relative link and anchor, and that the index lists every page.
