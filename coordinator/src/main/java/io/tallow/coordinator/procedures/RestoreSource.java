package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.state.Change;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Result;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.Operation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a restore is made from.
 *
 * @param point null for a backup
 * @param handOver the id of the outcome to take, if a hand-over had stopped the writes
 */
record RestoreSource(
    BackupIndex.Header header, Archived.@Nullable Point point, @Nullable String handOver) {
  /** A round comes every few seconds, so a wait for it that is longer has no end in sight. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  /** The number of its hand-over if the restore has asked for that by name, and otherwise 0. */
  long namedHandOver(boolean isNamed) {
    return isNamed ? requireNonNull(header.handOver()).number() : 0;
  }

  static void requireKept(Archived.Point point, long floor) {
    if (point.base() < floor) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "that moment has passed the archive's keep, and is being deleted; choose a later one");
    }
  }

  /** {@code mustRecord} is whether a restore that copies will have to record a takeover. */
  record Search(Context context, String folder, boolean mustRecord) {
    /** Goes on with a backup, or with a checkpoint if the folder is an archive. */
    Outcome<Task, Change> find(
        int number,
        Archived.@Nullable Wish wish,
        Function<RestoreSource, Outcome<Task, Change>> then) {
      if (wish != null && isYetToBeArchived(wish)) {
        return context.waitForNodes("the archive's next round");
      }
      FolderCalls calls = context.folders();
      return calls.call(
          folder,
          index ->
              calls.forAWhile(
                  folder,
                  new ArchiveFolder(index.folder())
                      .isArchive()
                      .thenCompose(isArchive ->
                          isArchive
                              ? findCheckpoint(index, number, wish)
                              : findBackup(index, number, wish))
                      .thenCompose(found -> recordable(index, found))),
          found -> then.apply(aboveFloor(found)));
    }

    Outcome<Task, Change> read(
        Operation.RestoreAll request, Function<RestoreSource, Outcome<Task, Change>> then) {
      Archived.Point point = request.point();
      return context
          .folders()
          .call(
              folder,
              index ->
                  point == null
                      ? findBackup(index, request.number(), null)
                      : new ArchiveCalls(context)
                          .source(folder, point, request.needsHandOver())
                          .thenCompose(found ->
                              confirmed(found, request.needsHandOver(), request.oldSiteStopped()))
                          .thenCompose(found -> recordable(index, found)),
              found -> then.apply(aboveFloor(found)));
    }

    private CompletableFuture<RestoreSource> recordable(BackupIndex index, RestoreSource found) {
      return mustRecord && found.handOver != null
          ? HandOverOutcome.requireWritable(new ArchiveFolder(index.folder()), found.handOver)
              .thenApply(_ -> found)
          : CompletableFuture.completedFuture(found);
    }

    private static CompletableFuture<RestoreSource> findBackup(
        BackupIndex index, int number, Archived.@Nullable Wish wish) {
      if (wish != null) {
        throw index
            .folder()
            .unusable(
                "it is no archive, so --at, --before, --history and --old-site-stopped do not apply");
      }
      return index.readHeader(number).thenApply(header -> new RestoreSource(header, null, null));
    }

    private CompletableFuture<RestoreSource> findCheckpoint(
        BackupIndex index, int number, Archived.@Nullable Wish wish) {
      if (number != 0) {
        throw index.folder().unusable("it is an archive, so use --at in place of --number");
      }
      Archived.Wish wanted = requireNonNullElse(wish, Archived.Wish.LATEST);
      return new ArchiveCalls(context)
          .source(folder, wanted)
          .thenCompose(found -> confirmed(found, wanted.needsHandOver(), wanted.oldSiteStopped()));
    }

    private CompletableFuture<RestoreSource> confirmed(
        RestoreSource found, boolean needsHandOver, boolean oldSiteStopped) {
      return needsHandOver && !oldSiteStopped
          ? new ArchiveCalls(context).confirmHandOver(folder, found)
          : CompletableFuture.completedFuture(found);
    }

    /** One who has just made a mistake should not have to try twice. */
    private boolean isYetToBeArchived(Archived.Wish wish) {
      ArchiveState.Head head =
          ChangeArchive.in(context, folder)
              .filter(ArchiveState::isRunning)
              .map(ArchiveState::head)
              .orElse(null);
      long now = TimeUnit.NANOSECONDS.toMillis(context.wallNanos());
      Result ended = context.resultOf(wish.beforeProcedure());
      long wanted =
          requireNonNullElse(wish.atMillis(), ended == null ? 0 : ended.finishedAtMillis());
      long archived = context.archived().publishedMillis();
      // After a step back, the clock may have shown that time again since the last round.
      return head != null
          && Math.abs(now - head.millis()) < LONGEST_WAIT.toMillis()
          && wanted <= now
          && (wanted > archived || now < archived);
    }

    /** From here on the floor cannot pass it (S28). */
    private RestoreSource aboveFloor(RestoreSource found) {
      ArchiveState archive = context.state().archive();
      Archived.Point point = found.point;
      if (archive != null && point != null) {
        requireKept(point, archive.floorOf(point.history()).round());
      }
      return found;
    }
  }
}
