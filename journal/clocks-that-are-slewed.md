# Clocks that are slewed

**Problem.** Two rules assumed that monotonic clocks run within 0.1% of each other: the deadline of a write (S9) and the cut of a checkpoint (S26). Linux lets a time daemon slew `CLOCK_MONOTONIC` by 10%, and chrony uses 8.3% by default. The manual told operators to change that default.

The outside tests slew with libfaketime, which also changes `CLOCK_MONOTONIC_RAW`, as no daemon does. We wanted both cases safe.

## Deadlines

| Option | Verdict |
|---|---|
| Read the raw clock | Every gateway and owner would link a native call at its start, and libfaketime would still break it. |
| A margin of a fifth on both limits of a try | The limit on its arrival is only 0.1 s, so any reading older than 0.4 s would cost a refused try. In a large cluster that is most writes. |
| **A fifth on the deadline, and readings of up to 5 s** | Chosen. The owner's deadline comes 1.8 to 2.8 s after the write began, and the gateway tries again if it has time. |

After a pause of 5 s, a write first sends an empty request for a reading, which costs one round trip. Before, a write without a reading sent its rows twice, with a pause of 2 ms.

The limit on a try's arrival has no margin. It narrows the time in which a client that has hung up can be overtaken by its own write, and a slew can widen that from 0.1 s to about 1 s. The promise for such a client is the deadline, which holds.

A suspended virtual machine's monotonic clock may stand still. To the owner that looks like no time at all, so it would have to ask the gateway before it logs each write. We left that as a stated limit.

## Checkpoints

[Some write must wait](the-order-of-writes.md#some-write-must-wait), for as long as the owner's bounds are apart.

| Option | Verdict |
|---|---|
| A fifth at all times | Writes would wait up to 100 ms at four calls a second, and up to 800 ms with 1,000 owners. |
| Cuts only at announced times, with calls just before each | A statement's commit needs a cut at once, or must wait for the next. |
| Void the cuts before a contradiction | They are in committed entries by then, and a lasting slew would leave no moment at all. |
| The raw clock alone | Safe under daemons, but not under libfaketime or on a system without such a clock |
| **The raw clock, and a drift that is measured** | Chosen. |

An owner begins each spell by assuming the worst rate. Each call narrows the possible rates, and the drift follows, down to 0.1%. The leader's first pauses are short and double, so the bounds stay a few round trips apart meanwhile.
Under a lasting 8% the bounds are up to 40 ms apart, and every moment is right.

What remains is a *raw* clock whose rate changes within a spell, which takes a broken oscillator or a fake. The leader then begins again at the next call, and a cut in those 250 ms can be off.

The native call takes about 80 ns. Linking it took 158 ms on a busy machine, so that is done off the loop, and only once a checkpoint is wanted.

## One machine

| Option | Verdict |
|---|---|
| Count the kernels' boot ids | It would also find containers. But the ids change at each boot, so the leader could not tell one machine from several until every node had answered. No test on one machine could run several hosts' clocks any more, `tallow check` included. |
| **`tallow cluster up` says that its labels share a machine** | Chosen. Only that command invents labels. Labels that an operator gives are a claim that the hosts fail apart, on which the copies rest too. |

Hosts that all follow one wrong time server look like a cluster that was switched off, and cannot be told from it.
