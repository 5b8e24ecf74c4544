package io.tallow.storage.backup;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ObjectName;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The files in backups that one open region has read back and found equal to its objects. Later
 * backups need only see that such a file's stamp is the same.
 *
 * <p>Nothing of this is stored. A cluster that returns to an older copy gives the same names to
 * other objects, and must compare them all again.
 */
final class ComparedFiles {
  /**
   * Media can decay under an unchanged stamp. Each file gets a random time between half of this and
   * all of it, so that no one backup reads them all.
   */
  private static final Duration LONGEST_TRUST = Duration.ofDays(30);

  record File(String folder, long filedUnder, ObjectName object) {
    String name() {
      return BackupFolder.objectFile(filedUnder, object);
    }
  }

  private record Comparison(String stamp, long trustedUntil) {}

  private final Loop loop;
  private final Map<File, Comparison> comparisons = new HashMap<>();

  ComparedFiles(Loop loop) {
    this.loop = loop;
  }

  boolean isUnchanged(File file, String stamp) {
    Comparison last = comparisons.get(file);
    return last != null && last.stamp().equals(stamp) && loop.nanoTime() - last.trustedUntil() < 0;
  }

  /** The stamp must be from before the file was read. */
  void add(File file, String stamp) {
    long longest = LONGEST_TRUST.toNanos();
    comparisons.put(
        file,
        new Comparison(stamp, loop.nanoTime() + loop.random().nextLong(longest / 2, longest)));
  }

  void retain(Set<ObjectName> live) {
    comparisons
        .entrySet()
        .removeIf(each ->
            !live.contains(each.getKey().object())
                || loop.nanoTime() - each.getValue().trustedUntil() >= 0);
  }
}
