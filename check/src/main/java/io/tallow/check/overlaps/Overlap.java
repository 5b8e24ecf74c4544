package io.tallow.check.overlaps;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * An <em>overlap</em> stops a statement at the moment that a safety rule is about, lets other
 * clients act, and requires an outcome that some order of them all would give. Random faults seldom
 * meet these moments.
 */
public final class Overlap {
  private static final int TRIES = 3;

  /** Gives a new and empty database each time. */
  public interface Rigs {
    Rig next() throws IOException;
  }

  interface Play {
    void on(Script script) throws IOException;
  }

  private final String name;
  private final Play play;

  Overlap(String name, Play play) {
    this.name = name;
    this.play = play;
  }

  public static List<Overlap> all() {
    return Stream.of(
            List.of(QueueOverlaps.NEW_VIEW, QueueOverlaps.LONGER_TTL),
            BlockOverlaps.all(),
            CorrectionOverlaps.all(),
            List.of(MomentOverlaps.LATE_OWNERS),
            NullOverlaps.all(),
            LockOverlaps.all(),
            List.of(SealOverlaps.BLOCK, SealOverlaps.CLOCKS))
        .flatMap(List::stream)
        .toList();
  }

  public boolean shiftsClocks() {
    return equals(SealOverlaps.CLOCKS);
  }

  /** Gives the violations. It starts afresh if a statement's outcome is unknown. */
  public List<String> run(Rigs rigs) throws IOException {
    for (int tries = 1; ; tries++) {
      var script = new Script(rigs.next());
      try {
        play.on(script);
      } catch (IOException failure) {
        if (failure instanceof Script.Undecided && script.violations.isEmpty() && tries < TRIES) {
          continue;
        }
        script.violations.add("it could not go on: " + failure.getMessage());
      }
      return script.violations.stream().map(violation -> name + ": " + violation).toList();
    }
  }

  /** Begins with the number of its rule. */
  @Override
  public String toString() {
    return name;
  }
}
