# Tickets keep a late schema change from following its retry

A gateway sent a `TRUNCATE` into a link that was cut for 2 s. Its client timed out, truncated through another gateway and loaded the table.
TCP then delivered the first request, which removed the new rows. `LateChangeTest` shows the same for seven kinds of statement.

| Option | Why it was or was not taken |
|---|---|
| Send the table's version, and refuse if it has moved | A retry need not move it. `SET (ttl = 'none')` after a lost `SET (ttl = '1 hour')` changes nothing, and the lost one then deletes history. |
| Send the catalog's index, and refuse if a conflicting change was submitted since | The index does not rise between two reads, so concurrent changes of one table would get through one in each round trip. |
| A deadline on the leader's clock, as writes have | The gateway cannot know in advance when a client will cancel or hang up. |
| **A numbered ticket from the leader's memory** | It orders the statements themselves, whatever they change. Only a request that was really overtaken is refused, and its gateway takes a new ticket if the client still waits. It costs one round trip and no log entry. |

Only the last was built; the others were ruled out on paper.

A repeat that a proxy holds has no ticket yet, so nothing shows its age. Results must expire, since they take about 700 bytes each.
So a change that removes something also leaves an 8-byte hash of its client's key, and those expire by number and not by time.
The price is that a script which uses one fixed key every night is now refused on the second night.

With tickets and blocks, 200 single `ALTER`s took a median of 225 ms, against 154 ms for 0.4.0, sent in turn on a machine with a load average of about 140.
That needs a quiet run. If the gap stays, take the ticket while the catalog is being confirmed, and not afterwards.

## Operators' requests

An outside test then brought a dropped token back, with a late copy of its creation. Our first plan was to keep the hashes of dropped tokens in Raft.
That would have left a late drop free to remove the next token of its name, and a late hold to follow its release. So all those requests now take tickets.
They get no second ticket, since they have no key that would show whether an earlier copy has run.
