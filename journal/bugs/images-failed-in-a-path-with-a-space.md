# Images failed in a path with a space

**Found** by a tester. With Tallow installed in such a folder, `cluster images` failed with "Broken pipe".

**Cause.** `LD_PRELOAD` cannot quote a space or a colon, nor `-agentpath` an equals sign, so `warmstart save` refused the path. The command wrote its first order to the dying process, and reported that write's error in place of the refusal.

**Fix.** The tool opens its library, and names it as `/proc/self/fd/N`. The library closes that file once it is loaded. An order that cannot be written now fails with the end of the process's log, whatever ended it.

**Tests.** `WarmStartTest` builds the tool in a folder with all three characters. `TraineeTest`.
