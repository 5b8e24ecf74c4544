package io.tallow.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import io.tallow.client.Pause;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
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

  /** Sees to it that no node goes back to the supervisor's release when it is restarted. */
  void requireFollowsReleases() throws IOException {
    if (!runs() || isHeld(mark)) {
      return;
    }
    try {
      VirtualMachine jvm = VirtualMachine.attach(Long.toString(process().pid()));
      try {
        jvm.loadAgent(Release.own().jar().toString(), mark.toString());
      } finally {
        jvm.detach();
      }
    } catch (IOException
        | AttachNotSupportedException
        | AgentLoadException
        | AgentInitializationException failure) {
      throw new IOException(
          ("the `tallow host` of %s would restart nodes from its older release, and cannot be told"
                  + " otherwise: %s. Run this as its user, from an installation that it can read,"
                  + " or restart its service from this release")
              .formatted(folder.path(), failure.getMessage()),
          failure);
    }
    System.err.println(
        "`tallow host` is of an older release, and will now restart each node from the one that it"
            + " last ran. Its service must name the new release by its next start.");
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

  /** Old supervisors record their process nowhere, but they keep the lock's file open. */
  private ProcessHandle process() throws IOException {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains("tallow.jar host"))
        .filter(this::hasLockOpen)
        .findFirst()
        .orElseThrow(() -> new IOException("its process cannot be seen"));
  }

  private boolean hasLockOpen(ProcessHandle process) {
    try (Stream<Path> open = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      return open.anyMatch(this::isLock);
    } catch (IOException | UncheckedIOException goneOrAnotherUsers) {
      return false;
    }
  }

  private boolean isLock(Path descriptor) {
    try {
      return Files.isSameFile(descriptor, lock);
    } catch (IOException closed) {
      return false;
    }
  }
}
