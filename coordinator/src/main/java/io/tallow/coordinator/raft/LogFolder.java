package io.tallow.coordinator.raft;

import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The folder of Ratis's log and term. Ratis syncs those files but not their names, and goes on
 * writing to one that was deleted.
 */
final class LogFolder {
  private static final Pattern LOG_FILE = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

  /** Blocks. */
  interface Sync {
    void run() throws IOException;
  }

  private final FileVolume files;
  private final LongSupplier snapshotIndex;
  private final Sync sync;
  private List<String> synced = List.of();

  LogFolder(Path folder, LongSupplier snapshotIndex) throws IOException {
    this(folder, snapshotIndex, () -> FileVolume.sync(folder));
  }

  LogFolder(Path folder, LongSupplier snapshotIndex, Sync sync) throws IOException {
    this.files = new FileVolume(folder);
    this.snapshotIndex = snapshotIndex;
    this.sync = sync;
  }

  /**
   * Makes new names durable, and throws unless files hold the log from the snapshot up to a
   * committed entry. Ratis never takes those away. It blocks.
   */
  synchronized void secure(long committed) throws IOException {
    List<String> names = files.list("");
    // Read after the names, since a snapshot is published before its part of the log goes.
    long missing = firstMissing(names, snapshotIndex.getAsLong() + 1);
    if (missing <= committed) {
      throw new IOException(
          "the file with entry " + missing + " of the Raft log was removed while the node ran");
    }
    if (!names.equals(synced)) {
      sync.run();
      synced = names;
    }
  }

  private static long firstMissing(List<String> names, long from) {
    NavigableMap<Long, Long> ends = new TreeMap<>();
    for (String name : names) {
      Matcher file = LOG_FILE.matcher(name);
      if (file.matches()) {
        long end = file.group(2) == null ? Long.MAX_VALUE : Long.parseLong(file.group(2)) + 1;
        ends.merge(Long.parseLong(file.group(1)), end, Math::max);
      }
    }
    long next = from;
    for (var file : ends.entrySet()) {
      if (file.getKey() <= next) {
        next = Math.max(next, file.getValue());
      }
    }
    return next;
  }
}
