# The archive trusts the folder

Outside tests found some twenty ways in which the archive lost moments or whole histories while `lag` looked good. Most had one cause: the archivist believed its own memory of what it had written, and where. The rules are S27, S28 and S30.

## Which folder is this?

A claim proved nothing, since whoever found none wrote one. Now only two things write a claim: `start`, which has all storage nodes look for it, and an archivist that sees the history before its own in that folder.

Each round begins with `FolderCheck`: four listings and one read. Storage nodes read the last marker where they used to list the claims, so their requests are as many as before.

| Option for a copy of a one-process server | Why not |
|---|---|
| Note the folder's inode, and suspect a copy if it differs | It misses a cloned machine and a file system's snapshot. Every upgrade and every move would begin a history, and so stop pruning. |
| Agree on each round through `FirstWrite` | About ten more requests a round, to close a window of one round |
| **Begin a new history on seeing a round that we have not committed** | Chosen. It also covers the return to a cold copy. |

Whichever of the two stores a round first keeps the history, and that may be the copy. Nothing can tell them apart: they have the same bytes. If both store the same round at once, both move on, and that history ends with a round that is either's.

Only the leader may decide it. A follower that lags sees later markers than its head too, so it reports the number of the round, and the leader compares that with its own.

## Pins

The plan was for the leader to pin. That would add a call to every disk node every 3 s to the busiest loop. It is enough that all archivists send the same pin, which follows from the committed head. Logs now stay for one round longer.

## Reading back

| Option | Why not |
|---|---|
| Read everything in each round, or for a hand-over | Terabytes, while writes are stopped. S3 also charges for each byte that leaves it. |
| List all files | 480 nodes write 58 million log pieces in 14 days |
| Have the archivist read | One node would make a request for each object of the cluster |
| **Storage nodes read each file's last byte, and verify objects within a budget** | Chosen |

Files are seldom lost one at a time: a lifecycle rule or a failing disk takes many. So a small sample finds the loss, and the find starts a search of everything. One flipped bit in a large archive may stay unseen for long. Only reading it all could change that, which a restore does.

A region with a lost file is copied whole. Copying only the lost objects would need a list of lost files in every request, for an event that should be rare.

## Time

The plan was to date moments by the hosts' agreed time, and to prune by how long that has run. Both would have needed new fields, and so left the archives of 0.6.0 as they were. On one host the agreed time also lags after a stop, and users take their times from `system.changes`, which goes by the leader's clock.

The folder already holds two clocks: the dates of rounds, and their numbers, since a round comes at most every 10 s unless large commits hurry it. Pruning believes the smaller of the two. An archive that is stopped or behind thus keeps its moments for longer than `--keep`.
A forgotten history ages only while later ones run, so it stays for up to `--keep` after its successor began.

A leap within a round shows in its entries, whose cuts are by the monotonic clock.

## Wrong guesses

- **"An archivist that cannot use the folder gives way."** Only if its requests fail. The new simulation's first run hung one host, and the lag grew without an error.
- **"A time limit on the first read finds a storage node that hangs."** On a slow link that read queues behind uploads, so every node would have been passed over. An idle node is asked too instead, and the first answer wins.
- **"`forget` should refuse a history whose last round is recent."** That needs two sites' clocks, or a wait on the worst day. Claiming again makes a mistaken `forget` harmless.

## What cannot be known

- A site that restores from a replica of the folder leaves no trace in the original, so the old site cannot refuse a cancellation.
- A lost site that returns has not been told that it is lost. It claims a history again, which shows in `other_claims` at both sites.
