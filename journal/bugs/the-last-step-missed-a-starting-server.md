# The last step missed a starting server

**Found** by a model-run outside test of upgrades. `cluster version --turn-on` right after a restart of `--role all` waited 30 s and failed.

**Cause.** A starting server drops an earlier request on purpose, and the command did not notice.

**Fix.** The server removes a request only after its reply, so the command knows one that is gone unanswered, and writes it again.
That alone gave a refusal, because the nodes had not yet reported their new build. So for its first 20 s the server tries a refused request again.

**Test.** `ArchiveTest.theLastStepWaitsForAProcessThatIsStarting`. The refusal needs the data of an earlier release, and only the first script shows it.
