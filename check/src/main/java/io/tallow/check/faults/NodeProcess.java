package io.tallow.check.faults;

import io.tallow.client.Folders;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's process and folder. Faults may overlap, so every action is harmless to repeat. */
public final class NodeProcess {
  private final ProcessBuilder command;
  private final Path folder;
  private final Path log;
  private final Consumer<String> onDeath;
  private volatile @Nullable Process process;
  private List<List<String>> builds;
  private boolean paused;
  private int starts;

  /** Each start takes the next of the command lines in {@code builds}. */
  NodeProcess(
      ProcessBuilder command,
      List<List<String>> builds,
      Path folder,
      Path log,
      Consumer<String> onDeath) {
    this.builds = builds;
    this.command =
        command
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    this.folder = folder;
    this.log = log;
    this.onDeath = onDeath;
  }

  public Path folder() {
    return folder;
  }

  /** The process's folder under /proc, or null while it is down. */
  public @Nullable Path procFolder() {
    Process running = process;
    return running == null ? null : Path.of("/proc", Long.toString(running.pid()));
  }

  public long countLogLines(String containing) throws IOException {
    return Files.readAllLines(log).stream().filter(line -> line.contains(containing)).count();
  }

  Optional<Long> pid() {
    return Optional.ofNullable(process).map(Process::pid);
  }

  synchronized void setBuilds(List<List<String>> commandLines) {
    builds = commandLines;
  }

  public synchronized void start() throws IOException {
    if (process == null) {
      note("start");
      Process started = command.command(builds.get(starts++ % builds.size())).start();
      process = started;
      // Not on the common pool: on two cores its one thread would wait for this lock, and the
      // lock's holder for an onExit that needs that thread.
      var _ = started.onExit().thenAcceptAsync(this::exited, Thread::startVirtualThread);
    }
  }

  public synchronized void kill() throws IOException {
    Process running = process;
    if (running != null) {
      process = null;
      paused = false;
      Programs.exitOf(running.destroyForcibly()).join();
      note("killed");
    }
  }

  /** Asks the process to end, and kills it if it has not after 10 s. */
  synchronized void terminate() throws IOException {
    Process running = process;
    if (running != null) {
      resume();
      running.destroy();
      Programs.exitOf(running).completeOnTimeout(running, 10, TimeUnit.SECONDS).join();
      kill();
    }
  }

  synchronized void pause() throws IOException {
    signal("STOP");
    paused = process != null;
  }

  synchronized void resume() throws IOException {
    signal("CONT");
    paused = false;
  }

  /** Copies the folder as a crash would leave it. The process stands still meanwhile. */
  public void copyDisk() throws IOException {
    copyDiskTo(copy());
  }

  synchronized void copyDiskTo(Path target) throws IOException {
    boolean wasPaused = paused;
    Folders.delete(target);
    pause();
    try {
      Files.createDirectories(folder);
      Programs.run(List.of("cp", "-a", folder.toString(), target.toString()));
    } finally {
      if (!wasPaused) {
        resume();
      }
    }
  }

  synchronized boolean hasDiskCopy() {
    return Files.exists(copy());
  }

  public synchronized void killAndEmptyDisk() throws IOException {
    kill();
    Folders.delete(folder);
    note("disk emptied");
  }

  synchronized void killAndRollBackDisk() throws IOException {
    killAndEmptyDisk();
    Files.move(copy(), folder);
    note("old copy of the disk put in");
  }

  /**
   * Runs the node on the copy of its disk, and returns whether it ended by itself within the limit.
   * It is then left down, with its latest disk.
   */
  public synchronized boolean stopsOnOldDisk(Duration limit) throws IOException {
    Path latest = Path.of(folder + ".latest");
    kill();
    Files.move(folder, latest);
    killAndRollBackDisk();
    start();
    Process running = Objects.requireNonNull(process);
    Programs.exitOf(running).completeOnTimeout(running, limit.toSeconds(), TimeUnit.SECONDS).join();
    boolean hasStopped = !running.isAlive();
    killAndEmptyDisk();
    Files.move(latest, folder);
    note("latest disk put back");
    return hasStopped;
  }

  synchronized void limitFileSize(String limit) throws IOException {
    Process running = process;
    if (running != null) {
      Programs.run(List.of("prlimit", "--pid=" + running.pid(), "--fsize=" + limit + ":"));
    }
  }

  synchronized void shiftClock(Duration offset) throws IOException {
    FakeClock.shift(clockFile(folder), offset);
  }

  static Path clockFile(Path folder) {
    return Path.of(folder + ".clock");
  }

  /** For a shutdown hook, which must not wait for a lock. */
  void killWithoutWaiting() {
    Process running = process;
    process = null;
    if (running != null) {
      running.destroyForcibly();
    }
  }

  private synchronized void exited(Process ended) {
    if (ended.equals(process)) {
      process = null;
      onDeath.accept("exited by itself with status " + ended.exitValue() + "; see " + log);
    }
  }

  private Path copy() {
    return Path.of(folder + ".old");
  }

  private void signal(String name) throws IOException {
    Process running = process;
    if (running != null) {
      Programs.run(List.of("sh", "-c", "kill -" + name + " " + running.pid()));
      note("SIG" + name);
    }
  }

  private void note(String what) throws IOException {
    String line = Instant.now() + " ---- tallow check: " + what + "\n";
    Files.writeString(log, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
