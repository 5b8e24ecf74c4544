# A change abandoned without a word

**Found** by a model-run outside test of the console, in Chromium. Closing an editor tab, or reloading, stopped an `INSERT ... SELECT` with 2.9 million rows stored, and nothing said so.

**Cause.** Both end the request, which cancels the load, and both threw away the place where the outcome is shown.

**Fix.** Closing the tab, signing out and leaving the page ask first while a change runs. A change without an outcome is saved with the drafts, so after a reload its tab says that
it may have stopped half-way. The console also took a change behind a nested comment for a query, and now counts the nesting.

**Test.** `ConsoleEditorTest.closingATabOrSigningOutAsksWhileAChangeRuns` and `aChangeThatAReloadCutOffIsCalledUnknown`.

**Not chosen.** Letting the load run on without its client: it could then undo a later correction. **Cost.** None.
