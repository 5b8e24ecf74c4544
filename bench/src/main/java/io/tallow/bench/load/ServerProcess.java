package io.tallow.bench.load;

import io.tallow.client.Pause;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A server that a benchmark started. It ends with {@link #close} or with this JVM. */
public final class ServerProcess implements AutoCloseable {
  private final Process process;
  private final Path log;
  private final Thread cleanUp;

  public ServerProcess(ProcessBuilder program, Path log) throws IOException {
    this.log = log;
    this.process = program.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    this.cleanUp = new Thread(process::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  /** Waits until the server is ready. If it never is, ends it and throws with its log. */
  public ServerProcess await(Pause.Condition ready) throws IOException {
    try {
      Pause.until("a server", Duration.ofSeconds(90), () -> !process.isAlive() || ready.holds());
      if (!process.isAlive()) {
        throw new IOException("it exited with " + process.exitValue());
      }
      return this;
    } catch (IOException failure) {
      close();
      throw new IOException("a server did not start:\n" + Files.readString(log), failure);
    }
  }

  public double cpuSeconds() {
    return ProcessUsage.cpuSeconds(process.pid());
  }

  /** Asks the server to stop, so that a profiler can write its file, and then insists. */
  @Override
  public void close() {
    process.destroy();
    Programs.exitOf(process).completeOnTimeout(process, 15, TimeUnit.SECONDS).join();
    Programs.exitOf(process.destroyForcibly()).join();
    Runtime.getRuntime().removeShutdownHook(cleanUp);
  }
}
