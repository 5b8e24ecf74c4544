package io.tallow.coordinator.procedures;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The files in an archive that say how a hand-over ended (S30). Each site writes its own outcome
 * before it serves, and only the first write of a file counts, so the two never both serve.
 *
 * <p>A try to cancel can fail, and its upload can still land at any later time. So the tries are
 * numbered from 1, and each has a file. A try needs all files up to its own. Another site takes the
 * first file that is not cancelled, and so stops every later try.
 *
 * <p>A forced try <em>overrules</em> a file that is taken, by another file beside it. Restores then
 * read it as cancelled. Later tries do not, since that upload too may land after its try has
 * failed.
 */
record HandOverOutcome(ArchiveFolder folder, String clusterId, long number) {
  /** For each file. Writes are refused meanwhile. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private static final String TAKEN = "taken";
  private static final String CANCELLED = "cancelled";

  /** Both sites can work it out, also after the old one has begun another history. */
  String idOf(int attempt) {
    return UUID.nameUUIDFromBytes((clusterId + " " + number + " " + attempt).getBytes(UTF_8))
        .toString();
  }

  /** The first try from this one on whose file is not cancelled. */
  CompletableFuture<Integer> firstOpen(int attempt) {
    return isClosed(folder, idOf(attempt))
        .thenCompose(isClosed -> isClosed ? firstOpen(attempt + 1) : completedFuture(attempt));
  }

  /**
   * Fails unless the old site may serve again, and otherwise says what the archive now records. A
   * restore learns of a cancellation only there, so no error excuses the record.
   *
   * @param force whether to overrule a takeover
   * @param newSiteStopped the operator's word that no restore needs the record
   */
  CompletableFuture<String> cancel(int attempt, boolean force, boolean newSiteStopped) {
    long retryUntil =
        folder.files().loop().nanoTime() + (force || newSiteStopped ? PATIENCE.toNanos() : 0);
    return recordCancellation(attempt, force, retryUntil)
        .handle((wasTaken, failure) -> {
          if (failure != null) {
            String cause = TallowException.of(failure).getMessage();
            if (newSiteStopped) {
              return "not recorded in the archive, so a restore of that hand-over could serve too: "
                  + cause;
            }
            throw new TallowException(
                ErrorCode.INVALID_VALUE,
                cause
                    + "; so the cancellation is not recorded, and this site still refuses. Repeat it"
                    + " once the folder answers. If no other site has restored this hand-over, is"
                    + " restoring it or will, add --new-site-stopped");
          } else if (!wasTaken) {
            return "recorded in the archive";
          } else if (force) {
            return "recorded in the archive; another site had taken over, so stop it if it still runs";
          }
          throw new TallowException(
              ErrorCode.INVALID_VALUE,
              "another site has taken over, and this one lacks its writes. Hand over from there to"
                  + " an empty cluster, or add --force to do without those writes");
        });
  }

  /** Gives whether a site had taken over. */
  private CompletableFuture<Boolean> recordCancellation(
      int attempt, boolean force, long retryUntil) {
    Loop loop = folder.files().loop();
    return inTime(folder.requireAnyHistory())
        .thenCompose(_ -> cancelFrom(1, attempt, force))
        .exceptionallyCompose(failure ->
            loop.nanoTime() - retryUntil < 0
                ? loop.sleep(RETRY_PAUSE)
                    .thenCompose(_ -> recordCancellation(attempt, force, retryUntil))
                : CompletableFuture.failedFuture(failure));
  }

  /** It reads on past its own file, which a deposed leader may have written long ago. */
  private CompletableFuture<Boolean> cancelFrom(int attempt, int own, boolean force) {
    String file = ArchiveFolder.outcomeOf(idOf(attempt));
    CompletableFuture<Optional<String>> outcome =
        attempt > own
            ? read(folder, idOf(attempt))
            : folder
                .files()
                .writeIfAbsent(file, CANCELLED.getBytes(UTF_8))
                .thenCompose(_ -> folder.files().read(file))
                .thenApply(bytes -> Optional.of(new String(bytes, UTF_8)));
    return inTime(outcome)
        .thenCompose(found -> {
          if (isCancelled(found)) {
            return cancelFrom(attempt + 1, own, force);
          }
          return found.isPresent() && force
              ? overrule(attempt)
                  .thenCompose(_ -> cancelFrom(attempt + 1, own, true))
                  .thenApply(_ -> true)
              : completedFuture(found.isPresent());
        });
  }

  private CompletableFuture<Done> overrule(int attempt) {
    String file = ArchiveFolder.overrulingOf(idOf(attempt));
    return inTime(folder.files().writeIfAbsent(file, CANCELLED.getBytes(UTF_8)))
        .exceptionally(failure -> {
          TallowException error = TallowException.of(failure);
          throw new TallowException(
              error.code(), "another site has taken over, and " + error.getMessage());
        });
  }

  private <T> CompletableFuture<T> inTime(CompletableFuture<T> work) {
    return FolderCalls.within(PATIENCE, folder.files(), "it does not answer", work);
  }

  /**
   * Spares a site that may only read the folder a copy that it could not finish. Only {@link #take}
   * keeps two sites from serving.
   */
  static CompletableFuture<Done> requireWritable(ArchiveFolder folder, String id) {
    return read(folder, id)
        .thenCompose(outcome ->
            outcome.isPresent()
                ? completedFuture(Done.DONE)
                : folder.files().writeIfAbsent(ArchiveFolder.probeOf(id), id.getBytes(UTF_8)))
        .exceptionally(failure -> {
          throw unrecordable(TallowException.of(failure).code(), failure);
        });
  }

  /**
   * Fails if the old site may serve again. No error shows whether the folder refuses for good, so
   * only the operator's word lets a site serve without the record.
   */
  static CompletableFuture<Done> take(ArchiveFolder folder, String id, boolean oldSiteStopped) {
    return folder
        .requireAnyHistory()
        .thenCompose(
            _ -> folder.files().writeIfAbsent(ArchiveFolder.outcomeOf(id), TAKEN.getBytes(UTF_8)))
        .exceptionally(failure -> {
          if (!oldSiteStopped) {
            // The restore has its rows, and a later try or leader may be able to record that.
            throw unrecordable(ErrorCode.UNAVAILABLE, failure);
          }
          return Done.DONE;
        })
        .thenCompose(_ -> isClosed(folder, id))
        .thenApply(isClosed -> {
          if (isClosed) {
            throw cancelled();
          }
          return Done.DONE;
        });
  }

  private static TallowException unrecordable(ErrorCode code, Throwable failure) {
    return new TallowException(
        code,
        TallowException.of(failure).getMessage()
            + "; so the old site cannot learn that this one takes over. Let this site write there,"
            + " or stop the old one for good and restore with --old-site-stopped");
  }

  static TallowException cancelled() {
    return new TallowException(
        ErrorCode.INVALID_VALUE,
        "that hand-over was cancelled, and the old site may serve again; hand over anew, or make a"
            + " copy by naming the history without its round");
  }

  static TallowException unconfirmed() {
    return new TallowException(
        ErrorCode.INVALID_VALUE,
        "that hand-over was made at cluster version 6, and no later round shows whether it was"
            + " cancelled. Let the old site run, and restore from the folder that it writes. If it is"
            + " stopped, and has taken no write since the hand-over, add --old-site-stopped");
  }

  /** The restore has its rows by now, so it waits, and shows this meanwhile. */
  static TallowException notYetConfirmed() {
    return new TallowException(
        ErrorCode.UNAVAILABLE,
        "the old site makes no round, so it is unknown whether it has cancelled its hand-over. If it"
            + " is stopped for good, and has taken no write since, cancel this restore and repeat it"
            + " with --old-site-stopped");
  }

  /** Whether no site may take over by this file. */
  private static CompletableFuture<Boolean> isClosed(ArchiveFolder folder, String id) {
    return read(folder, id)
        .thenCompose(outcome ->
            outcome.isEmpty() || isCancelled(outcome)
                ? completedFuture(outcome.isPresent())
                : folder
                    .files()
                    .readIfSound(ArchiveFolder.overrulingOf(id))
                    .thenApply(Optional::isPresent));
  }

  private static boolean isCancelled(Optional<String> outcome) {
    return outcome.filter(CANCELLED::equals).isPresent();
  }

  private static CompletableFuture<Optional<String>> read(ArchiveFolder folder, String id) {
    return folder
        .files()
        .readIfSound(ArchiveFolder.outcomeOf(id))
        .thenApply(found -> found.map(bytes -> new String(bytes, UTF_8)));
  }
}
