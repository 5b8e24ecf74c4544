# Retrying writes through a failover

**Problem.** Collectors time out after 5 s and some drop a batch on the wrong status, so the gateway has to hide a failover
itself. But a repeated write is not harmless: if the first try lands after the client was answered, it can undo a later write.

| Option | Verdict |
|---|---|
| Time the call out, and send again | Unsafe at the same epoch, and adds the timeout to the blind time |
| Request ids that storage nodes remember | State to bound and to carry through failovers |
| Send again only after a definite refusal, or to a higher epoch (S9) | Chosen. A higher epoch proves that the first try can no longer land. |

Only the last was built. Every waiting request is woken by each change in the catalog feed, so a call that hangs on a
stalled node is abandoned the moment that its region has a new owner. The price: when a connection breaks and no failover
follows, the client gets its 503 only after 3.5 s.

Two cases were not obvious:

- **A late success must be ignored.** If the stalled node wakes and confirms the first try, the row is durable. But
  answering then would leave the second try in flight, free to overwrite the client's next write.
- **Planning again must wait for all batches.** One region's "stale schema" cannot restart the request while another's
  fate is unknown, since the new plan would go to the same epoch.

## Errors that rest on the catalog

"Wrong type" and "past the TTL" could come from an old copy of the catalog, and a 400 makes a collector drop the line for
good. Asking the coordinator each time would make any request with one bad line fail while the coordinators are away. So
the good rows of the same table serve as the check, and only a table without any needs the coordinator. An unknown column
always does, because regions accept writes that predate added columns. Likewise an unknown token is checked before the 401.

## A wrong suspect

The promise checker saw writes resume exactly 3.5 s after a revocation, which is the router's deadline, and so blamed the
router. Run again, the gap was 4.2 s. `system.procedures` showed the fence done in 45 ms, and the failover then waiting for
"a storage node": the coordinator took a cluster a few seconds old for one that was still starting. The 503 now names the
node that has not answered.
