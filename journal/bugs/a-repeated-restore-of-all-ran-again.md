# A repeated restore of all ran again

**Found by** a model-run outside test of the operator's tools. Release 0.6.0 has it too.

**How it showed.** `restore?all=true` was repeated under its `Idempotency-Key` after the archive's next round, or after one more backup. The repeat began a second procedure. That failed because the databases existed, or brought back a database that had been dropped since.

**Cause.** As for [a cancellation](a-repeated-cancellation-ran-again.md), the key was bound to a text with facts that the gateway looks up at each try: the latest moment and its databases. No other operation has such facts.

**Fix.** A restore of all from the latest moment binds its key to the request's own parameters.

**Cost.** Amid an upgrade, tries of such a restore through gateways of 0.6.0 and of this release have different keys.
The gateway still reads the folder first, so a repeat gets the folder's error while that is away. It starts nothing then.

**Test.** `RepeatedRestoreTest` failed for backups and for an archive before the fix.
