# Starting from images

**Problem.** After a blackout on busy cores, regions were blind for 51 s. The targets are 18 s until every region is open, and 25 s until calm.

## The account

The rig is that of [the cost of a restart](the-cost-of-a-restart.md), on four hosts: three eighths of the reference load on six cores, 41 processes, and 4 to 10 minutes stored. The rest of the machine was overloaded, so a second counted as calm under a p99 of 250 ms. No answer was wrong.

```sh
taskset -c 0-5 tallow cluster up --dir c --storage 30 --disk 4 --gateways 3 --hosts 4 --memory 20g [--images DIR]
taskset -c 6-8 tallow bench fleet --cluster c --pin 0-5 --scale 0.375 --seed 72 --stored 300 --warm-up 15 --duration 5 --peak --calm-under 250 --fault blackout
```

| Core-seconds in the first 40 s, from one run under `perf` | Storage nodes' loops and all workers | Main threads | All |
|---|---|---|---|
| The quick compiler | | | 73 |
| The interpreter | 24 | 7 | 48 |
| The JVM itself: starting, linking and collecting | 8 | 8 | 29 |
| Compiled code | 23 | 2 | 53 |
| The kernel and native code, outside the compiler | 8 | 6 | 33 |

**So nearly two thirds go to warming up 41 JVMs,** and the cores are full from the second second on. Replaying logs and reading objects are small rows. Flushes, compactions and heirs hardly show, so the budget for background work does its job.
Nothing on the critical path waits for a timer. In one run the voters and disk nodes listened after 3 to 6 s, the storage nodes after 9 to 12, and a leader was elected at 12. Every region had an owner at 15 s, and writes flowed from 23 s on.
The backlog then took as long again, since each node met the code of its queries for the first time.

A storage node spent more time in the interpreter than in compiled code for 30 s. We guessed that its compiler was starved, and that flags which gain nothing on idle cores would gain here. Five storage nodes had each row's flags, in one blackout.

| Compiler, interpreter and JVM of five nodes, core-seconds | By 30 s | By 50 s |
|---|---|---|
| As shipped | 12.5 | 16.0 |
| Compiling in the foreground | 12.2 | 20.8 |
| Compiling after 1,000 calls | 12.1 | 18.1 |
| Both, without the stored profiles | 13.7 | 21.7 |
| In the foreground, with less inlining and no stored profiles | 10.9, with a third less work done | 17.8 |
| No stored profiles | 12.5 | 15.9 |

The guess was wrong. Leaving the code that only a start runs to the interpreter saved 0.09 of a storage node's first 0.78 s (medians of six). That is 2% of the account, and would slow starts without a cache, so it was not kept.
Arguments and logging take 0.29 s of those 0.78. **With default settings the targets stay missed on this rig,** and we know no way to them but stored machine code or fewer JVMs.

Two smaller things were mended.

- Two of three gateways opened their ports 2 s after their start, since they had no catalog yet, and took all clients 13 s before any region served. The gateways used 12 core-seconds in the first 20 s. They now wait while most coordinators run. That was not timed.
- On one core, `tallow optimize` only lists classes, yet it ran the optimizing compiler and the whole rehearsal. It now takes 65 core-seconds, against 80, for a cache of the same size (one run each).

On [sixty hosts](sixty-hosts-with-deputies.md), a one-core host's storage nodes listened 8 to 26 s after its supervisor had started them, and 21 failovers gave their regions away just before. That rule has since been changed. Four fences took 24 to 36 s, and their logs do not say why.

## Images

| Option, from a prototype | Verdict |
|---|---|
| CRIU | Debian's 3.17 failed on our kernel, and it needs privileges. |
| GraalVM's native images | There is no ordinary build from our registries. |
| A warm spare process | A blackout kills it too. |
| **Saving the JVM's memory and threads ourselves** | Chosen. A one-core host took 5.4 s in its first 30, against 15.2. At full size a blackout was calm after 10 to 11 s, against 32 to 50. |

| This rig, s | Blind | Calm after | Compilers and main threads in 30 s, core-seconds |
|---|---|---|---|
| Default settings, two runs | 50.7, 51.6 | Not within 70 (under 100 ms); 57.0 | 81 in the first |
| From images, one run | 14.0 | 15.1 | 22, of which the voters have 9 |

The prototype knew Tallow's classes, turned itself on, and was trained by the benchmark's own generator. The product differs in these ways.

- **The tool takes over the launcher's call of `main`,** through JVMTI's table of JNI functions. It needs no Java code, and the program needs only to return from `main`.
- **The training is the rehearsal of `tallow optimize`,** for six tenants at once, through a failover and two blackouts. A node restarts within its JVM, so no image is made from another.
- **A file that is left open refuses the image,** where the prototype put `/dev/null` in its place.
- **It searches the heap for generators of random numbers,** where the prototype reseeded three. A kind that it cannot reseed refuses the image. Pages that ask to be wiped on a fork are wiped, which is how BoringSSL learns of a new process.
- **The monotonic clock jumps by the time since the save,** so caches with a time limit expire. The prototype let it stand still.
- **A crash becomes an ordinary JVM under the same process id.** A parent that watches was the alternative, but signals for the node would then reach the wrong process.

The restorer first lay at the usual low address of a static program. A JVM that puts its classes at a random low address then collided with it in most starts, which the test found. It is now placed at random, and tries again after a collision.

Pages are mapped from the image and not copied, so a host's nodes share their code. The price is that `realloc` must be kept from growing such a mapping.

## What was checked

- **The tool's tests** were seen to catch ten planted faults, such as no new seeds, no wiping, no checksum, a clock that goes back and sockets that outlive a crash.
- **`tallow check`** ran from images on a machine with a load average of 50 to 200, and no node fell back or broke a promise. Twenty-five scenarios passed at once, `repair` with a reboot of 60 s.
  `second-failure` missed two time limits there, and `coordinators-down` had requests refused for overload. Both passed on quiet cores.
- **The soak** passed in a run of 42 minutes. A run of 10 had failed, as its gateways' memory grew from 315 to 479 MB while the machine was overloaded. In the long run it rose twice in that way, and fell again. There was no control without images.
- **Not checked:** `coordinator-burst` passed with a history of 20,000, but twice ran out of our time with its default of a million. Clock jumps and `lone-host` need a preloaded library, so they cannot run from images.
- **A one-core host** with TLS and ZGC made its images beside its nodes, in 200 s with the start-up cache, and then served from them.

No real reboot was tried, only a new monotonic clock in a namespace. Only one kernel, processor and C library were tried.
