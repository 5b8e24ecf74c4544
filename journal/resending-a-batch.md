# Resending a batch that got no answer

**Problem.** 0.4.0 [never sent an unanswered batch again](bugs/a-write-sent-to-the-next-owner.md), since it could not tell whether the batch had landed.
So every failover failed the writes in flight, and ended any `COPY`.

**Options.**

| | Result |
|---|---|
| Log each batch's id. A resend names the log position that its gateway knew, and the next owner decides if its replay began before that. | In a prototype, of 60,000 simulated writes, failures fell from 37 to 0 at kills and from 2,884 to 22 at stalls. A flush can hide an id. |
| Keep each gateway's lowest unsettled serial number in every region, as client sessions do. | Not built. Every region would hold a line for every gateway that ever started, and dropping one needs a rule like the next. |
| Stamp ids with the gateway's wall clock, and keep the latest forgotten stamp. | Not built. It is safe, but one gateway whose clock is ahead would make all others' resends fail. |
| Stamp each try with its epoch and its deadline on the owner's clock, which it carried anyway. Keep the last seconds' ids and the latest forgotten stamp in the manifest. | Chosen. No write of 2,400 fails in `LostReplyTest`, with kills, stalls and a flush every 2 s. |

The stamp is only compared with other stamps, so a wrong clock can cause a 503 but never a second effect.

**What it replaced.** The transport used to copy a waiting write onto a relay, and numbered the copies. It now fails that call as lost, and the gateway
resends like after any other loss. That leaves one mechanism, and only one copy of a try, so any refusal of a try is definite.
`WritesSeen` remains only to receive from gateways of 0.4.0. The price is that before cluster version 5, a write that a new cut catches on its way gets a 503.

**Cost.** 25 bytes in each log record, and an entry in a queue. A first try searches only the resends of the last seconds, which are usually none.

**Planted faults.** A region that ignores its ids fails `LostReplyTest` after a kill, a stall and a move, and fails the random simulation at seed 20 of the first 150.
A flush that leaves the ids out fails `LostReplyTest` after a flush and after a move, but none of those 150 seeds.

**Left.** A batch whose region is split while it is unanswered still gets a 503. The children inherit the ids, so the gateway could cut the batch and ask them.
