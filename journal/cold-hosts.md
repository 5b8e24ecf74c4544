# Cold hosts under load

**Problem.** With [the door](one-door.md), nine real hosts came back from a blackout at peak, but took 78 s to catch up. Every process is then cold, and every client
connects at once. Profiles showed the cores going to TLS handshakes in interpreted code, and to the optimising compiler.

| Change | Result | Kept |
|---|---|---|
| TLS by BoringSSL, through Netty, where its library loads | A handshake takes about 0.3 ms, and needs no compiler. With two other changes, catching up went from 78 to about 57 s. | Yes |
| Less inlining, and a larger first heap | With gentler yielding of scans, from 48 to 24 s | Yes |
| The compiler's threads at the lowest priority | About 42 s, against 24: the code stays slow just when the cores are full | No |

Each figure is one run, and equal builds later took 41 and 51 s, so only the direction is known. Loading history on those hosts went from 8.8 to 13.0 million samples/s
with the first two changes together.

What remains is 8 to 10 s for the JVMs to start, compiling, reading objects back from disk, and rebuilding minute summaries.
