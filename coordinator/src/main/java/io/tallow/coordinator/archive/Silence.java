package io.tallow.coordinator.archive;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells a folder that hangs from a large transfer, by whether a small request gets an answer. */
final class Silence {
  private static final Duration BEFORE_ASKING = Duration.ofSeconds(2);
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);
  private static final Duration MOST_PATIENCE = Duration.ofSeconds(30);

  private @Nullable Long askedAt;

  /** It follows the last answer, since every coordinator's link may be as slow. */
  private long patience = LEAST_PATIENCE.toNanos();

  /** Call it about once a second, while work on the folder has been under way since that time. */
  boolean hasLasted(ArchiveFolder folder, long sinceNanos) {
    Loop loop = folder.files().loop();
    long now = loop.nanoTime();
    if (now - sinceNanos < BEFORE_ASKING.toNanos()) {
      return false;
    }
    // An answer that is still due from before the last progress says nothing of now.
    if (askedAt == null || askedAt < sinceNanos) {
      askedAt = now;
      folder
          .claims()
          .whenComplete((_, _) -> {
            askedAt = null;
            long waited = loop.nanoTime() - now;
            // A much later one has only come with the end of an outage.
            patience =
                waited > MOST_PATIENCE.toNanos()
                    ? LEAST_PATIENCE.toNanos()
                    : Math.max(2 * waited, LEAST_PATIENCE.toNanos());
          });
      return false;
    }
    return now - askedAt > patience;
  }
}
