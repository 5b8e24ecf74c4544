# An INSERT with a NULL appeared after its 503

**Found by** a model-run outside check of clients' histories.

**How it showed.** The coordinators paused, and the `INSERT` got a 503. A later query missed its row, which appeared once they were back.

**Cause.** A NULL that clears a value goes by a correction. After its commit, that always finishes.

**Fix.** The stage records that it is a write, and its owner answers no scan that could show its rows. The mark is one byte at the end of a manifest's section, which 0.5.0 ignores.
The gateway cannot have the stage settled before it replies, since that needs the coordinators too. Log entries that clear would need a new cluster version.

**Cost.** Queries of those rows wait while the stage lasts, which is until the coordinators are back if they leave at that moment.

**Test.** `FailedClearingTest`.
