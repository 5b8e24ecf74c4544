# An INSERT that is sent twice

**Problem.** `tallow sql` repeated any 503 under an `Idempotency-Key`, and only schema changes looked at that key. `INSERT INTO t SELECT time, k, power * 1000 FROM t`
met a 503 half-way, ran again, and multiplied the first half twice, with exit code 0. Rows dated `now()` were doubled in the same way.

These options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Each gateway remembers its keys | A retry usually goes to another gateway, often because the first has died |
| Make the statement a procedure | Results share one limit with schema changes, and each is logged and listed. A tenant's inserts would crowd out its own ALTERs. |
| Resume the first try | Its input was the table before the first piece, and there are no snapshots |
| Retry the failed piece inside the gateway | The piece of unknown fate could land after a later piece with the same key (S9) |
| Refuse every key on an INSERT | Safe, but a client that loses a reply could never learn the outcome |
| **The coordinators give the key to one try, which reports its end** | Chosen. It costs two Raft entries, for keyed INSERTs only. |

No time-out frees a key: a try that has not reported may still be writing. Only its own word that it stored nothing does.

**A key is never dropped silently.** At first a list of literals, which stores the same values each time, waited 400 ms for its key and then ran without it, so that
it went on while the coordinators were away (b9cd5ebf still has this). But such a repeat could undo a later correction, which is just what the key is sent to prevent. Now it gets a 503,
and a client that wants to write through such an outage leaves the key out. Only a cluster below version 3 ignores the key of such a list, since 0.2.0's client always sends one.

**Our own client does not rely on the key.** During an upgrade its first try may reach a 0.2.0 gateway, which ignores the key, and nothing in a lost reply says so.
It sends an INSERT without one, and repeats it only on a 503 that says `Tallow-Repeat: safe`. A mark for "unsafe" would have been missing in just those cases.
