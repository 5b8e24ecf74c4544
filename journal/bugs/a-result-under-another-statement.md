# A result under another statement

**Found** by a model-run outside test of the console, in Chromium. A statement that was typed over a slow one never ran, and the slow one's
result appeared under it. So it went with "Query the last hour" after the editor was cleared.

**Cause.** A tab did not remember which statement it ran. `run` did nothing in a busy tab, and an empty tab counted as free.

**Fix.** A tab keeps what it ran. Another statement gets a tab of its own, and the busy tab gets its text back. Whenever the editor's text differs from what ran,
the earlier statement is shown above the result.

**Test.** The three tests of `ConsoleEditorTest` that overwrite or clear a running statement. They hold replies back in the page, so no statement needs to be slow.

**Not chosen.** Hiding the result at the first keystroke: people read a result while they write the next query. **Cost.** None.
