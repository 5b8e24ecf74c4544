# Three copies of each object, and waiting for a host

A flush committed once two disks had its objects, and the log was then trimmed. Two destroyed hosts could thus lose rows that the log had held three times.
To wait for all three disks is simple, but then one absent disk stops the flushes of its regions until it is replaced. And to replace it copies all of its
history, which balancing copies back after the reboot.

## How many copies

| Option | Verdict |
|---|---|
| The leader refuses a manifest with too few copies | The owner learns too late, and writes everything again |
| Each region's placement records a quorum | Every region needs a Raft change and new orders when the fourth host comes or goes |
| Objects need as many copies as the owner's log needs syncs | Chosen. The log's segment already records whether four hosts are usable, as its writer sees them. |

## Where the third copy goes

A placement may name more than three disks. Those after the third are stand-ins: they get new objects, and fetch no history. Drains, splits and the index by disk
needed no change, since they only read the list. A disk that leaves a placement already handed its objects over before deleting them, so a stand-in can be let go at any time.

History is copied after 15 minutes if the whole host is silent, and after 30 s if only its disk node is, or if a region is down to one copy. For those 15 minutes,
old objects have two copies, and the second failure that they still survive is the last.

## Urgency

Regions with one copy get a batch of their own. A batch that only balances ends as soon as a repair is due, and its objects queue apart on the disk nodes.
There is still one batch at a time for the whole cluster, bounded in regions and not in bytes, at a fixed 64 MB/s for each disk.
