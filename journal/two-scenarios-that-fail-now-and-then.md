# Two scenarios that fail now and then

**Found by** running the named scenarios on a busy machine. **Both are open**, and no fix has been tried. Neither run reported a lost write or a wrong answer.

| Scenario | Failed | How it showed |
|---|---|---|
| `stalled-node` | 1 of 2, and 1 of 1 on 0.3.0 | It found no region on another node than the victim, and ended with an exception before its check. The leader had moved regions off the other owners, as "in doubt", about 3 s after the victim rejoined. Why is not known. |
| `crash-during-ddl`, `target_killed` | 2 of 4, and 0 of 3 on 0.3.0 | It pauses a fixed node and waits until that inherits a region, but it got none. In the passing runs it got 6 to 160, so the scenario should probably pick an heir. |
