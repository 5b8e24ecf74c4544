package io.tallow.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallow.client.Pause;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@code tallow host} of a folder, as other commands see it. */
final class Supervisor {
  /** Other commands take the locks for a moment, to see whether they are held. */
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(1);

  private final ClusterFolder folder;

  /** Held by a supervisor of any release. */
  private final Path lock;

  /** Held by one that restarts each node from the release on its record. */
  private final Path mark;

  Supervisor(ClusterFolder folder) {
    this.folder = folder;
    this.lock = folder.path().resolve("host.lock");
    this.mark = folder.path().resolve("host-releases.lock");
  }

  /** Makes this process the supervisor, until the result is closed. */
  Closeable become() throws IOException {
    FileChannel marked = take(mark);
    FileChannel locked = take(lock);
    return () -> {
      locked.close();
      marked.close();
    };
  }

  boolean runs() throws IOException {
    return isHeld(lock);
  }

  /** The release that it runs, if its process can be seen and that release is still installed. */
  Optional<Release> release() {
    return ProcessHandle.allProcesses()
        .filter(process -> commandOf(process).contains("host") && hasLockOpen(process))
        .findAny()
        .flatMap(process -> Release.of(commandOf(process)));
  }

  private static List<String> commandOf(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    return Stream.concat(info.command().stream(), info.arguments().stream().flatMap(Stream::of))
        .toList();
  }

  private boolean hasLockOpen(ProcessHandle process) {
    try (Stream<Path> open = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      return open.anyMatch(this::isLock);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private boolean isLock(Path file) {
    try {
      return Files.isSameFile(file, lock);
    } catch (IOException closed) {
      return false;
    }
  }

  /** A supervisor before 0.4.0 would take each node back to its own release at a restart. */
  void requireFollowsReleases() throws IOException {
    if (runs() && !isHeld(mark)) {
      throw new IOException(
          "the `tallow host` of %s is older than 0.4.0; first restart its service from this release"
              .formatted(folder.path()));
    }
  }

  private FileChannel take(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    try {
      Pause.until("the lock", LOCK_PATIENCE, () -> channel.tryLock() != null);
    } catch (IOException held) {
      channel.close();
      throw new IOException("another `tallow host` supervises " + folder.path(), held);
    }
    return channel;
  }

  private static boolean isHeld(Path file) throws IOException {
    try (var channel = FileChannel.open(file, READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException never) {
      return false;
    }
  }
}
