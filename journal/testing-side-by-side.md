# Testing modules side by side

## The problem

`.ci/run` took 30 minutes on 32 cores, and never ran the three failures that the design is for on real processes.
One Maven ran the checkers, and then tested each module only after those below it, with at most four forks.

## What was tried

Each figure is one run, beside other work.

| Change | Result |
|---|---|
| One Maven for each module, over one quick build, with the checkers beside them in another folder | The acceptance tests alone took 24 minutes, with five forks on 20 cores. |
| Twelve forks for the acceptance tests | They had not ended after 18 minutes. One test found no 96 free ports in a row, and a command's new JVM ran out of patience. |
| Nine forks, classes in alphabetical order, and `AcceptedLossTest`'s methods side by side | 14 minutes in all |

The wrong guess was that forks were the limit. `AcceptedLossTest` took 15 minutes by itself, and happened to start late.

## Scenarios with time limits

At a load average of 150, `coordinator-burst` needed 23 s where it allows 10, and the victim of `crash-during-ddl` lost its regions before it was killed.
On twelve cores of their own, the burst took 4.8 s and both passed. So these scenarios keep their limits, and run last, when nothing else does. The four take 80 s together.
`coordinator-burst` runs there with a history of 20,000 procedures, and `crash-during-ddl` with two of its four variants.
