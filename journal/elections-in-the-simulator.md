# Elections in the simulator

## The problem

The simulator's ideal log chose leaders by decree, and sent no messages. So it could not show the storms of elections that [many hosts](storms-on-a-thousand-hosts.md) and narrow links had shown, and each cure was tested with real threads and sleeps.

## Options

| Option | Outcome |
|---|---|
| Run Ratis itself | Rejected on paper. It starts its own threads and reads the real clock, so no seed would repeat a run. |
| Keep the ideal log, and let the rules only name its leader | Rejected on paper. A storm needs commits that wait behind other traffic, and the gates in `PeerLink` and `RatisReceiver` would have been copied. |
| **A model of Ratis under the real rules** | Chosen. The rules see the library through `Voter`. |

The model follows the source of Ratis 3.3.0 for pre-votes, time-outs, stepping down and hand-overs. It has no snapshots and no arbiter, and nothing but reading compares it with Ratis.
A narrow link is one queue without losses, for requests and now for replies. It counts bytes, not packets.

## Planted faults

Each was a temporary edit of the source. All times are simulated.

| Fault | Test in `ElectionsTest` | Result for seeds 1 to 3 |
|---|---|---|
| Orders are not paced | A failover behind links of 250 kB/s | Leaders still changed after 30 s, in all three |
| The same, and patience never grows | The same | 8, 9 and 8 leaders, where 6 are allowed |
| Patience never grows | Every new leader fills its link for 3 s | Still going after 20 s, at election 12 to 14 |
| Round trips are not allowed for | Coordinators a second apart | All three failed |
| The leader is allowed its own round trip | A leader that alone is far away | All three failed |
| A late leader of several cells hands over | A leader that is short of cores | Its one seed failed |

Without a fault, the scripted cases passed for seeds 1 to 20, and the random faults for 460 seeds.

## What it showed

- **A wrong guess.** We expected at most six leaders when each fills its link for 3 s, and there were seven or eight, within 12 s. By reading, a deposed leader adds its step of patience only once its own polls get out, and two more elections pass meanwhile. None followed in the next two minutes. The test now requires that they stop.
- **A small cluster on narrow links still passes the role round.** At 250 kB/s, a failover's orders made each leader seem slow, and it handed over twice. At 100 kB/s there were seven leaders in a minute, three of them by hand-over, and then the orders were through.
- **At 150 kB/s, 40 hosts and a new table each second** left orders unconfirmed for as long as the minute that was run, with two late elections. The link is too narrow for that work, which no election rule cures.
