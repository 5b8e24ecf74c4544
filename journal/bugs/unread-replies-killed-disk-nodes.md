# Replies that nobody read killed disk nodes

**Found** in a benchmark's blackout, and then reproduced by a model on real processes.

**How it showed.** Three disk nodes with 128 MB were paused for 90 s under cold queries from eight storage nodes, and woke while those were paused. All three ran out of direct memory.
After 40 s each had read 100 MB for callers that had mostly given up.

**Cause.** A disk node served every read that had ever reached it, and kept each reply until it was sent. Only scans had a bound, and only for one connection.

**Fix.** Reads are cancellable, as scans are, so a time-out or a closed connection takes them out of `WorkLimit`'s queue. `UnsentReplies` bounds the replies to all such calls at half of the direct memory.
Connections that already have one waiting get half of that, so a paused caller does not shut the others out.

**Not chosen.** A hedged read does not cancel its slower tries, since their answers teach the reader how long each disk takes.

**Cost.** One small message for each read that times out. A reply past the bound is read from the disk in vain.

**Test.** `UnsentRepliesTest`, `WorkLimitTest`.
