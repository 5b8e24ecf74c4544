package io.tallow.simulation;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Judges, second by second, the service that clients get. */
final class Calm {
  /**
   * The 100 ms that the real cluster is held to, for cores that are several times as slow. Slow
   * cores fill up with few requests, which keeps a seed cheap.
   */
  private static final long PROMPT_NANOS = Duration.ofMillis(400).toNanos();

  private static final long BEHIND_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int WINDOW_SECONDS = 3;

  /** A row to be stored or a query to be answered, from when it was due, retries included. */
  final class Wish {
    final long due = world.nanoTime();

    private Wish() {
      open.add(this);
      second(due).wishes++;
    }

    /** Returns whether that was prompt. */
    boolean fulfil() {
      open.remove(this);
      second(world.nanoTime()).served++;
      boolean prompt = world.nanoTime() - due < PROMPT_NANOS;
      second(due).prompt += prompt ? 1 : 0;
      return prompt;
    }

    void abandon() {
      open.remove(this);
    }
  }

  private static final class Second {
    int wishes;
    int prompt;
    int served;
  }

  private final World world;
  private final List<Second> seconds = new ArrayList<>();
  private final Set<Wish> open = new LinkedHashSet<>();

  Calm(World world) {
    this.world = world;
  }

  Wish wish() {
    return new Wish();
  }

  /** Whether 99% were prompt in the last three seconds that can be judged, and none is behind. */
  boolean isCalm() {
    int wishes = 0;
    int prompt = 0;
    for (int ago = 0; ago < WINDOW_SECONDS; ago++) {
      wishes += judged(ago).wishes;
      prompt += judged(ago).prompt;
    }
    return prompt >= 0.99 * wishes && longestWait() < BEHIND_NANOS;
  }

  private long longestWait() {
    return open.isEmpty() ? 0 : world.nanoTime() - open.iterator().next().due;
  }

  private Second judged(int ago) {
    return second(world.nanoTime() - PROMPT_NANOS - (ago + 1) * SECOND);
  }

  private Second second(long time) {
    int index = (int) (Math.max(0, time) / SECOND);
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get(index);
  }

  @Override
  public String toString() {
    Second last = judged(0);
    return "%d of %d prompt, %d served, %d wait for up to %d s"
        .formatted(last.prompt, last.wishes, last.served, open.size(), longestWait() / SECOND);
  }
}
