# Timing the reference load with an hour stored

The targets are for an hour of history, and shorter runs flatter the code. One build took 6.0 cores with two minutes stored, and a slightly later one 8.5 with an hour.

Loading that hour takes about 570 s in 0.4.0 and 312 s now. To save that time, we loaded one cluster for each build and meant to resume them in turn.
Together they filled the machine's 80 GB during the first resumed run, and all six runs failed. One cluster at a time took at most 46 GB in 0.4.0, and 37 GB now.

One pair of fresh runs followed, of `7b9a3147` and 0.4.0. They took 8.5 and 10.8 cores, and were blind for 2.4 and 2.0 s after a kill, and for 1.6 and 1.1 s after a stall. [Three later pairs](figures-of-the-fifth-release.md) were resumed in turn.
Two suspects have not been timed at this size: a new owner now rereads more rows for [its minute totals](minutes-as-a-rollup.md), and [huge pages](what-a-cold-node-costs.md) lengthen pauses while a heap grows.

## Earlier, with 20 minutes stored

Each figure is the median of three runs, with their range.

```sh
tallow bench fleet --seed N --stored 1200 --connections 64 --warm-up 60 --duration 25 --changes-at-fault 40 \
    --fault kill:host,stall:host --stall 4 --fault-gap 5
```

Commit `d712555b` and 0.4.0 took turns, with seeds 31 to 33 and **20 minutes stored, where the targets are for an hour**.

| | Must | Goal | Now | 0.4.0 | |
|---|---|---|---|---|---|
| Write acknowledgement, p99 in ms | 20 | 10 | 32 (31-34) | 37 (34-126) | **Missed** |
| Last hour of a farm | 10 | 5 | 12 (12-13) | 16 (15-17) | **Missed** |
| Last hour of the largest tenant | 40 | 20 | 37 (36-39) | 53 (39-55) | Met at this size |
| Schema change | 60 | 30 | 58 (49-64) | 57 (55-77) | **Missed** in one run |
| Busy cores | 7 | 4 | 8.4 (8.4-8.7) | 9.6 (9.1-9.8) | **Missed** |
| Memory, GB | 33 | 24 | 42.1 (42.0-42.8) | 42.4 (42.0-42.6) | **Missed** |
| Disk, GB, with the logs of the history just loaded | 35 | 25 | 48 (48-50) | 35 (35-37) | **Missed** |
| Loading the history, s | | | 182 (176-186) | 147 (143-160) | |

A log now has four replicas, where 0.4.0 has three. The highest load that 16 cores hold has not been measured.

### Blind time

The targets are for the worst of 20 faults, and these are one of each kind a run. Each met 40 unfinished schema changes. No node was failed over that had not been struck.

| | Must | Goal | Now | 0.4.0 | |
|---|---|---|---|---|---|
| A host is killed, s | 1 | 0.5 | 1.03 (1.00-1.36) | 1.26 (1.22-1.37) | **Missed** |
| A host stalls for 4 s | 1.25 | 0.75 | 1.45 (1.27-1.53) | 1.37 (1.11-1.39) | **Missed** |
| 503s in a run | 0 | 0 | 6 (4-6) | 317 (212-328) | **Missed** |
| Queries given up | 0 | 0 | 2 (0-2) | 76 (44-118) | **Missed** |
