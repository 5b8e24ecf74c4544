package io.tallow.cli.server;

import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.model.TallowException;
import io.tallow.wire.VersionReport;
import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How {@code tallow cluster version} reaches a {@code --role all} process, whose coordinator has no
 * port: through two files in its folder.
 */
public final class VersionMailbox {
  private static final Logger LOG = LoggerFactory.getLogger(VersionMailbox.class);
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Until the nodes have reported their new build, the coordinator refuses for their old one. */
  private static final Duration SETTLING = Duration.ofSeconds(20);

  private record Reply(@Nullable VersionReport report, @Nullable String refusal) {}

  private final Path folder;
  private final Path request;
  private final Path reply;

  public VersionMailbox(Path folder) {
    this.folder = folder;
    this.request = folder.resolve("version-request");
    this.reply = folder.resolve("version-reply");
  }

  public boolean exists() {
    return Files.isDirectory(folder.resolve(NodeKind.COORDINATOR.toString()));
  }

  /** Turns on a version, or with 0 only asks. */
  public VersionReport raise(int to) throws IOException {
    Files.deleteIfExists(reply);
    ask(to);
    try {
      Pause.until("a `tallow server` of this release in " + folder, PATIENCE, () -> isAnswered(to));
      Reply answer = Json.MAPPER.readValue(Files.readAllBytes(reply), Reply.class);
      if (answer.report() == null) {
        throw new IOException(answer.refusal());
      }
      return answer.report();
    } finally {
      Files.deleteIfExists(request);
      Files.deleteIfExists(reply);
    }
  }

  private void ask(int to) throws IOException {
    DurableFiles.replace(request, Integer.toString(to));
  }

  /** A request that is gone without a reply was dropped by a server that was starting. */
  private boolean isAnswered(int to) throws IOException {
    if (!Files.exists(request) && !Files.exists(reply)) {
      ask(to);
    }
    return Files.exists(reply);
  }

  /** There is no way back, so a request from before this start is not carried out. */
  void serve(IntFunction<CompletableFuture<VersionReport>> raise) throws IOException {
    Files.deleteIfExists(request);
    Thread.ofVirtual().name("version").start(() -> keepAnswering(raise));
  }

  private void keepAnswering(IntFunction<CompletableFuture<VersionReport>> raise) {
    long settledAt = System.nanoTime() + SETTLING.toNanos();
    while (true) {
      try {
        Pause.sleep(PERIOD);
        if (Files.exists(request)) {
          Reply answer = answer(raise, Files.readString(request));
          if (answer.report() == null && System.nanoTime() < settledAt) {
            continue;
          }
          try {
            DurableFiles.replace(reply, Json.MAPPER.writeValueAsString(answer));
          } finally {
            Files.deleteIfExists(request);
          }
        }
      } catch (InterruptedIOException ending) {
        return;
      } catch (IOException failure) {
        LOG.warn("cannot answer {}: {}", request, failure.toString());
      }
    }
  }

  private static Reply answer(IntFunction<CompletableFuture<VersionReport>> raise, String wanted) {
    try {
      return new Reply(raise.apply(Integer.parseInt(wanted)).join(), null);
    } catch (CompletionException | NumberFormatException refusal) {
      return new Reply(null, TallowException.unwrap(refusal).getMessage());
    }
  }
}
