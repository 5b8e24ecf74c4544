package io.tallow.coordinator.health;

import java.time.Duration;

/**
 * Every wait on the way to a verdict, in nanoseconds. Silence counts from when an answer was due.
 *
 * @param inquiry the silence after which witnesses are asked to try the node
 * @param witnessWait how long a witness waits for it
 * @param suspicion the silence after which a node is given no new work
 * @param hostSilence the silence of all its nodes after which a host is given up
 * @param silence the same for one process, which may only be collecting garbage
 * @param slowAnswer the wait for a node that was found slow, which may yet hand its regions over
 * @param patience the longest wait for a node that is busy, or for any node of a strained cluster
 * @param split the wait when most hosts are silent at once
 * @param strainHalfLife how fast a silence that ended well is forgotten
 * @param busyMemory how long after it was last busy a node is not held to be slow
 * @param probation the first wait for a trial region, which doubles with each relapse
 * @param trial how long that region must be served without a complaint
 * @param forgiveness the time in good health that clears a record
 */
public record Timings(
    long inquiry,
    long witnessWait,
    long suspicion,
    long hostSilence,
    long silence,
    long slowAnswer,
    long patience,
    long split,
    long strainHalfLife,
    long busyMemory,
    long probation,
    long trial,
    long forgiveness) {
  public static Timings of(Duration silence) {
    long nanos = silence.toNanos();
    return new Timings(
        nanos * 3 / 14,
        nanos * 3 / 7,
        Math.min(nanos * 5 / 7, Duration.ofMillis(500).toNanos()),
        nanos * 5 / 7,
        nanos,
        nanos * 15 / 7,
        nanos * 50 / 7,
        Duration.ofSeconds(30).toNanos(),
        Duration.ofSeconds(3).toNanos(),
        Duration.ofSeconds(8).toNanos(),
        Duration.ofSeconds(5).toNanos(),
        Duration.ofSeconds(5).toNanos(),
        Duration.ofMinutes(30).toNanos());
  }
}
