package io.tallow.coordinator.procedures;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * The file in an archive that says how a hand-over ended (S30): another site took over, or the old
 * one cancelled. Each site writes its own outcome before it serves, and only the first write
 * counts, so the two never both serve.
 */
record HandOverOutcome(ArchiveFolder folder, String id) {
  /** Writes are refused meanwhile. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final String TAKEN = "taken";
  private static final String CANCELLED = "cancelled";

  /** Both sites can work it out, also after the old one has begun another history. */
  static String idOf(String clusterId, long number) {
    return UUID.nameUUIDFromBytes((clusterId + " " + number).getBytes(UTF_8)).toString();
  }

  CompletableFuture<Boolean> isCancelled() {
    return folder
        .files()
        .readIfSound(ArchiveFolder.outcomeOf(id))
        .thenApply(
            read -> read.filter(bytes -> new String(bytes, UTF_8).equals(CANCELLED)).isPresent());
  }

  /** Fails unless the old site may serve again. */
  CompletableFuture<Done> cancel() {
    CompletableFuture<String> agreed =
        folder.requireAnyHistory().thenCompose(_ -> propose(CANCELLED));
    folder
        .files()
        .loop()
        .schedule(
            PATIENCE,
            () -> agreed.completeExceptionally(folder.files().unusable("it does not answer")));
    return agreed.handle((outcome, failure) -> {
      if (failure != null) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            TallowException.of(failure).getMessage()
                + "; so it is unknown whether another site has taken over. If none has, add --force");
      } else if (!outcome.equals(CANCELLED)) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "another site has taken over, and this one lacks its writes. Hand over from there to"
                + " an empty cluster, or add --force to do without those writes");
      }
      return Done.DONE;
    });
  }

  /** Fails if the old site serves again. A restore needs no right to write the folder. */
  CompletableFuture<Done> take() {
    return folder
        .requireAnyHistory()
        .exceptionally(failure -> {
          // The restore has its rows, and a later leader may have the mount.
          throw new TallowException(
              ErrorCode.UNAVAILABLE, String.valueOf(TallowException.of(failure).getMessage()));
        })
        .thenCompose(_ -> takeIfWritable());
  }

  private CompletableFuture<Done> takeIfWritable() {
    return propose(TAKEN)
        .thenApply(CANCELLED::equals)
        .exceptionallyCompose(failure -> {
          TallowException error = TallowException.of(failure);
          if (error.code().isTemporary()) {
            throw error;
          }
          LoggerFactory.getLogger(HandOverOutcome.class)
              .warn("The old site cannot learn that this one takes over: {}", error.getMessage());
          return isCancelled();
        })
        .thenApply(isCancelled -> {
          if (isCancelled) {
            throw cancelled();
          }
          return Done.DONE;
        });
  }

  static TallowException cancelled() {
    return new TallowException(
        ErrorCode.INVALID_VALUE,
        "that hand-over was cancelled, and the old site serves again; hand over anew, or make a"
            + " copy by naming the history without its round");
  }

  private CompletableFuture<String> propose(String outcome) {
    String file = ArchiveFolder.outcomeOf(id);
    return folder
        .files()
        .writeIfAbsent(file, outcome.getBytes(UTF_8))
        .thenCompose(_ -> folder.files().read(file))
        .thenApply(bytes -> new String(bytes, UTF_8));
  }
}
