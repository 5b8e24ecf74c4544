# Less work in a cold node

**Problem.** After a blackout, a hundred JVMs start on 16 cores. Each 0.1 processor seconds in a storage node is then 0.5 s of blind time.
[Earlier attempts](the-cost-of-a-restart.md) tried flags, and left the rows of 5% alone. This one takes those rows by changing code.

## The rigs

Every node had the flags of the reference cluster on 16 cores, and a start-up cache. The cores were shared with other work, at a load average of 40 to 170, so **all figures are processor time, and none is blind time.**

- **A lone start.** One storage node is started, and measured 0.4 s after it listens. The figures are medians of seven starts, with the builds in turn.
- **Side by side.** Two or three clusters of ten nodes go through blackouts at once, under `tallow bench fleet --scale 0.0625 --stored 120`. Equal nodes differed by about 3%. One such run was so starved that no cluster had recovered when it was measured, and it is left out.
- **In rotation.** The eight storage nodes of one cluster take four sets of flags in turn, over four blackouts.

## The result

| Side by side, three blackouts: seconds in a node's first 30 s | Before | After | Main thread | Quick compiler |
|---|---|---|---|---|
| Storage node | 4.63 | 3.82 | 0.43 to 0.23 | 1.68 to 1.33 |
| Disk node | 3.22 | 2.49 | 0.53 to 0.23 | 1.01 to 0.76 |
| Gateway | 9.34 | 8.78 | 0.60 to 0.47 | 2.41 to 2.21 |
| Coordinator | 7.03 | 6.49 | 0.56 to 0.39 | 2.44 to 2.24 |

These include the steady load. In that run only the storage nodes had the new compiler flags, and Ratis still started JMX. The later build also had the other changes of that half hour.

## Dynamic calls become plain code

javac leaves lambdas, joined strings, switches over types and the methods of records to be generated when they first run. The cache holds no switch, and only the lambdas that its rehearsal ran.
So a node generated about 100 classes, and an eighth of its compiled code was the JVM's own generator and method handles. The quick compiler also creates each capturing lambda through a native call, for good.

The build now rewrites those calls in the nodes' jars. Five switches with constants among their cases stay dynamic. Side by side, over two blackouts:

| Seconds in the first 20 s | Storage node | Disk node | Gateway | Coordinator |
|---|---|---|---|---|
| Before | 3.67 | 2.70 | 7.12 | 5.62 |
| Plain code | 3.55 | 2.57 | 6.84 | 5.38 |

We had expected more. The generator still ran for picocli's annotations, and was still compiled.

Rewriting each module's classes would let all tests run the new code, but Maven would then take them for changed at each build. So `PlainCallsTest` compares both forms of a specimen, and the acceptance tests run the jars.
The suites of eight modules were also run once on rewritten classes, and passed.

## Until a node listens

| A lone start, ms. Each row adds to the one before. | Main thread | Compiler | All |
|---|---|---|---|
| Before | 350 | 314 | 737 |
| Plain code | 362 | 333 | 771 |
| No picocli, Logback or JMX; native code unpacked by the build; codecs of frames built | 254 | 199 | 530 |
| No search of every jar | 202 | 164 | 442 |
| No replay of the rehearsal's compilations | 194 | 121 | 384 |

The third row's changes were not timed apart. In the profile, the main thread had spent 100 ms in picocli, 28 in Logback and 25 in unpacking.

- **Options** are still declared once. The build generates the code that sets their fields from picocli's annotations, and anything unusual or wrong goes to picocli.
- **Opening a hundred jars** costs 55 ms, and as much again to compile. Any search that finds nothing does it, so removing one such search gains nothing. picocli's, SLF4J's, Netty's, the selector's and Caffeine's all had to go.
  Caffeine has no setting for that, so the build redirects its one call. A shorter class path for storage nodes was not built: the S3 client alone has 30 jars.
- **`Duration.multipliedBy`** starts `BigDecimal`, which computes large powers for 15 ms. Seven uses in storage nodes and disk nodes are gone.
- **Disk nodes** share the storage nodes' cache, which grew from 56 to 60 MB. Theirs had 111.
- **Ratis** registered a bean, and JMX then parsed the flight recorder's settings. That took 98 ms of a voter's start in one profile. The build removes the call, which was not timed again.

## The quick compiler

Two thirds of the bytecode that it read were inlined copies. Of all that it read, futures, streams and string builders were 11%, and the views of byte arrays 6%.

| In rotation, a storage node's seconds. Each row adds to the one before. | Compiler, by 17 s | Loop, by 17 s | Loop, 17 to 27 s | Kept |
|---|---|---|---|---|
| With the changes above, but for the replay | 1.14 | 1.17 | 0.38 | |
| No replay | 1.09 | 1.17 | 0.35 | Yes |
| Futures, streams and string builders are not inlined | 1.04 | 1.17 | 0.37 | Yes |
| `C1MaxInlineSize=20`, `C1MaxInlineLevel=4` | 0.90 | 1.22 | 0.40 | No. It slows the loop for good. |

| Also tried, and not kept | Result |
|---|---|
| Compiling the class generator and the jar reader thirty times later | 6 ms of a lone start, once the replay is off |
| `-XX:+AOTAdapterCaching`, given only to the node | Nothing |
| The serial collector | 3.25 s against 3.47, side by side, where the other roles differed by 1 to 3%. Its full collection would stop a node on full cores for too long, though that was not timed. |
| `MethodHandle.CUSTOMIZE_THRESHOLD=-1`, since Jackson makes a coordinator generate 300 classes | 6.2 s against 4.0 in a lone coordinator's first 5 s |

`tallow cluster up` looked at every process ten times a second while it waited. It now looks at twelve each time, which was not timed.

## What is left

A storage node still compiles for over a second, and no package has a tenth of that code. Creating the JVM takes about 0.12 s, most of it for the cache's 6,800 classes.
Netty's and the codecs' annotations still make the JVM generate five proxies. `Unsafe` in place of the views of byte arrays might save 3% of the compiling, which did not seem worth the risk.
