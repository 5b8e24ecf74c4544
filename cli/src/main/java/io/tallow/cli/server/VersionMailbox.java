package io.tallow.cli.server;

import io.tallow.cli.common.DurableFiles;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.model.TallowException;
import io.tallow.wire.VersionReport;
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
    DurableFiles.replace(request, Integer.toString(to));
    try {
      Pause.until(
          "a `tallow server` of this release in " + folder, PATIENCE, () -> Files.exists(reply));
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

  /** There is no way back, so a request from before this start is not carried out. */
  void serve(IntFunction<CompletableFuture<VersionReport>> raise) throws IOException {
    Files.deleteIfExists(request);
    Thread.ofVirtual().name("version").start(() -> keepAnswering(raise));
  }

  private void keepAnswering(IntFunction<CompletableFuture<VersionReport>> raise) {
    while (true) {
      try {
        Pause.sleep(PERIOD);
        if (Files.exists(request)) {
          String wanted = Files.readString(request);
          Files.delete(request);
          DurableFiles.replace(reply, Json.MAPPER.writeValueAsString(answer(raise, wanted)));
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
