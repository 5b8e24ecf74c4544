# A forced cancellation gave up its record at the first error

**Found by** an outside test of [the record of forced cancellations](a-forced-cancellation-left-no-trace.md).

**How it showed.** A bucket answered 503 for 2 s during `hand-over --cancel --force`. The command succeeded and recorded nothing. A running restore then committed, and both sites took writes.

**Cause.** Under `--force`, any failure of the folder was dropped.

**A first fix fell short.** A forced try repeated its record for 10 s, and then served with a warning in the leader's log. After a longer outage, a restore that ended before the old site's next round still served too.

**Fix.** `--force` stood for two statements: "overrule a takeover", which an operator says after every rehearsal, and "do without the folder". It now means only the first, and the site refuses until the record is written.
A folder that is lost for good must not end a site's service, so `--new-site-stopped` says the second. It mirrors a restore's `--old-site-stopped`: the operator states that no other site has restored the hand-over, is restoring it or will. The try still writes its record if it can within 10 s.
The reply says which happened: recorded, recorded over a takeover, or not recorded and why.

| Option | Why not |
|---|---|
| Only say in the reply that the record is missing | By then the site serves, and the restore may have ended. |
| Serve, and write the record once the folder is back | A restore that ends meanwhile serves too. |
| Wait for the folder without a limit | A lost folder would need a way out anyway, and the operator could not tell why the command hangs. |

**Cost.** A script that used `--force` while the folder was away now fails, and its error names the flag. No release had that option.

**Tests.** `HandOverTest.aForcedCancellationThatIsNotRecordedLeavesTheServiceToARestore` replaces the test that was expected to fail. That one demanded that the cancellation win without its record, where now the restore wins and the old site refuses.
`aForcedCancellationIsRecordedAfterAPassingError` and `withoutTheFolderACancellationNeedsTheOperatorsWord` check the replies.
