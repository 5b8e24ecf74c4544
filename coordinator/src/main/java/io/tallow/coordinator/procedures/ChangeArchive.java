package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.Done;
import io.tallow.wire.Operation;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Starts and stops the archive, and forgets histories. The rounds themselves are no procedures. */
public sealed interface ChangeArchive extends Task {
  Duration LEAST_KEEP = Duration.ofMinutes(1);
  Duration CHECK_LIMIT = Duration.ofSeconds(2);

  static Submission<Task> of(Operation.StartArchive request) {
    return submission("start_archive", request.folder(), new Plan(request));
  }

  static Submission<Task> of(Operation.ForgetHistory request) {
    return submission(
        "forget_history", request.history() + " in " + request.folder(), new Forget(request));
  }

  /** It takes no lock, so that a folder which hangs cannot keep it waiting. */
  static Submission<Task> stop() {
    return Submission.system("stop_archive", "the cluster", List.of(), new Stop());
  }

  private static Submission<Task> submission(String type, String subject, Task first) {
    return new Submission<>(type, subject, "", null, List.of(Lock.exclusive("archive")), first);
  }

  /** For a cluster that may be a copy (S17), or has lost changes. Another may share its past. */
  static Optional<Change> newHistory(Context context) {
    return Optional.ofNullable(context.state().archive())
        .map(archive ->
            new Change.ArchiveSet(archive.forked(ArchiveFolder.newHistory(context.random()))));
  }

  /** A copy and its original must not both begin the history that a start has chosen. */
  static Task apartFromOriginal(Context context, Task step) {
    return step instanceof Claim claim
        ? new Claim(claim.request, ArchiveFolder.newHistory(context.random()))
        : FetchAttached.apartFromOriginal(context, step);
  }

  /** The cluster's archive, running or not, if it is in this folder. */
  static Optional<ArchiveState> in(Context context, String folder) {
    return Optional.ofNullable(context.state().archive())
        .filter(archive ->
            BackupFolder.plainName(archive.folder()).equals(BackupFolder.plainName(folder)));
  }

  @Since(6)
  record Plan(Operation.StartArchive request) implements ChangeArchive, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      String path = request.folder();
      ArchiveState present = context.state().archive();
      if (request.keepMillis() < LEAST_KEEP.toMillis()) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE, "an archive must be kept for a minute at least");
      }
      if (present != null && present.isRunning() && in(context, path).isEmpty()) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "the cluster already archives to "
                + present.folder()
                + "; run tallow archive stop first");
      }
      Optional<ArchiveState> before = in(context, path);
      return inFolder(
          context,
          path,
          folder ->
              folder
                  .reserve()
                  .thenCompose(
                      _ -> before.map(own -> canGoOn(folder, own)).orElse(completedFuture(false)))
                  .thenCompose(goesOn ->
                      withKeep(context, folder, before).thenApply(full -> Map.entry(goesOn, full))),
          found ->
              in(context, path)
                  .filter(_ -> found.getKey())
                  .map(own -> context.done(start(context, own, found.getValue())))
                  .orElseGet(() ->
                      context.next(
                          new Claim(
                              found.getValue(), ArchiveFolder.newHistory(context.random())))));
    }

    /** Only an operator's own words may shorten the keep, since that deletes moments for good. */
    private CompletableFuture<Operation.StartArchive> withKeep(
        Context context, ArchiveFolder folder, Optional<ArchiveState> before) {
      if (!request.inheritsKeep()) {
        return completedFuture(request);
      }
      return before
          .map(own -> completedFuture(own.keepMillis()))
          .orElseGet(() -> context.archived().keepMillisOf(folder).exceptionally(Plan::askForKeep))
          .thenApply(
              keep -> keep == 0 ? request : new Operation.StartArchive(request.folder(), keep));
    }

    private static long askForKeep(Throwable failure) {
      TallowException error = TallowException.of(failure);
      throw error.code().isTemporary()
          ? error
          : new TallowException(
              error.code(), error.getMessage() + "; its keep is thus unknown, so give --keep");
    }

    /** False if the history has been forgotten. One without a round may have yet to claim. */
    private static CompletableFuture<Boolean> canGoOn(ArchiveFolder folder, ArchiveState own) {
      return folder
          .claims()
          .thenCombine(
              folder.floor(own.history()),
              (claims, floor) ->
                  floor <= own.nextRound()
                      && (own.head() == null || claims.contains(own.history())));
    }
  }

  @Since(6)
  record Claim(Operation.StartArchive request, String history)
      implements ChangeArchive, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return inFolder(
          context,
          request.folder(),
          folder -> folder.claim(history).thenCompose(_ -> requireSeenByAll(context)),
          _ ->
              context.done(
                  start(context, ArchiveState.stopped(request.folder(), history), request)));
    }

    /** The leader may have written into a bare mount point. A node that is away says nothing. */
    private CompletableFuture<Done> requireSeenByAll(Context context) {
      Environment io = context.environment();
      var to =
          new ArchiveRequest.Destination(
              request.folder(), history, 0, io.loop().random().nextLong(), null);
      return Parallel.each(
          io.loop(),
          context.state().leases().all().stream().filter(Lease::isLive).toList().iterator(),
          lease ->
              io.network()
                  .call(
                      lease.node().address(), ArchiveRequest.ArchiveRegions.ofNone(to), CHECK_LIMIT)
                  .handle((_, failure) -> {
                    TallowException error = failure == null ? null : TallowException.of(failure);
                    if (error != null && error.code() == ErrorCode.INVALID_VALUE) {
                      throw new TallowException(
                          error.code(), lease.node().name() + ": " + error.getMessage());
                    }
                    return Done.DONE;
                  }));
    }

    @Override
    public Task rollback() {
      return new Unclaim(request.folder(), history);
    }
  }

  /** A claim that cannot be removed shows in the status of the next archive there. */
  @Since(6)
  record Unclaim(String path, String history) implements ChangeArchive, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return inFolder(
          context,
          path,
          folder ->
              context
                  .folders()
                  .leavingItIfSlow(folder.files(), folder.forget(history))
                  .exceptionally(_ -> Done.DONE),
          _ -> context.done());
    }
  }

  @Since(6)
  record Stop() implements ChangeArchive, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      ArchiveState archive = context.state().archive();
      if (archive != null && archive.handOver() != null) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "the cluster hands over through its archive; stop the cluster, or run tallow archive hand-over --cancel first");
      }
      return archive == null
          ? context.done()
          : context.done(new Change.ArchiveSet(archive.stopped()));
    }
  }

  @Since(6)
  record Forget(Operation.ForgetHistory request) implements ChangeArchive, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      // A hand-over's reply names the history with its last round.
      String history = requireNonNull(Archived.Wish.of(request.history(), null, 0).history());
      if (FetchAttached.holds(context, history)) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "this cluster still reads the archive under "
                + history
                + ", and gives that claim up once it has fetched everything");
      }
      if (in(context, request.folder())
          .filter(own -> own.isRunning() && own.history().equals(history))
          .isPresent()) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "this cluster is writing history " + history + "; run tallow archive stop first");
      }
      return inFolder(
          context,
          request.folder(),
          folder ->
              folder
                  .claims()
                  .thenCombine(
                      folder.histories(),
                      (claims, all) -> claims.contains(history) || all.contains(history))
                  .thenCompose(isKnown -> {
                    if (!isKnown) {
                      throw folder
                          .files()
                          .unusable("it has no history " + history + "; tallow backups lists them");
                    }
                    return folder.forget(history);
                  }),
          _ -> context.done());
    }
  }

  private static Change start(
      Context context, ArchiveState archive, Operation.StartArchive request) {
    ArchiveState before = context.state().archive();
    return new Change.ArchiveSet(
        archive
            .running(request.keepMillis(), TimeUnit.NANOSECONDS.toMillis(context.wallNanos()))
            .handingOver(before == null ? null : before.handOver()));
  }

  static <R> Outcome<Task, Change> inFolder(
      Context context,
      String path,
      Function<ArchiveFolder, CompletableFuture<R>> work,
      Function<R, Outcome<Task, Change>> then) {
    FolderCalls calls = context.folders();
    return calls.call(
        path, index -> calls.forAWhile(path, work.apply(new ArchiveFolder(index.folder()))), then);
  }
}
