package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.RecentEntries.Noted;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ArchiveState.Head;
import io.tallow.wire.ArchivistRequest;
import io.tallow.wire.Codec;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the rounds of one history, for as long as this coordinator is the archivist (S27). A round
 * picks a checkpoint, has the logs and then the objects copied, stores an index, commits, and
 * writes its marker. A try that fails is followed by one at a later checkpoint, which keeps its
 * files.
 */
final class Rounds {
  private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final Duration LONGEST_CHAIN = Duration.ofMinutes(10);
  private static final int LEAST_CHAINS_KEPT = 4;
  private static final int MOST_FAILURES = 4;
  private static final Backoff AFTER_FAILURE =
      Backoff.doubling(Duration.ofMillis(500), Duration.ofSeconds(4));
  private static final Duration COMMIT_LIMIT = Duration.ofSeconds(10);

  /** A read also fails while disk nodes restart, which is no reason for a gap. */
  private static final Duration PATIENCE_WITH_LOSS = Duration.ofSeconds(8);

  /** One try at a round. */
  private static final class Try {
    final long began;
    long logsFrom;
    final long objectsFrom;
    boolean hasLogs;

    Try(long began, long pinnedFrom) {
      this.began = began;
      logsFrom = pinnedFrom;
      objectsFrom = pinnedFrom;
    }
  }

  private final Archivist archivist;
  private final Loop loop;
  private final History history;
  private final Pruning pruning;

  /** They build on {@link #head}. */
  private @Nullable Holdings holdings;

  private @Nullable Head head;
  private @Nullable Try present;
  private boolean wouldLeaveGap;
  private boolean leavesGap;
  private @Nullable String gapCause;
  private @Nullable Long missingSince;
  private long progressAt;
  private int failures;
  private int drafts;
  private long publishedMillis;
  private List<String> otherClaims = List.of();
  private String activity = "starting";
  private @Nullable String error;

  Rounds(Archivist archivist, ArchiveState archive) {
    this.archivist = archivist;
    loop = archivist.loop();
    history = new History(new ArchiveFolder(loop, archive.folder()), archive.history());
    pruning = new Pruning(archivist, history, this::requireAppointment);
  }

  String history() {
    return history.id();
  }

  ArchivistRequest.Progress progress() {
    return new ArchivistRequest.Progress(
        archivist.state().index(),
        publishedMillis,
        otherClaims,
        activity,
        error != null ? error : pruning.error(),
        stance());
  }

  /**
   * Another coordinator may reach what this one cannot, but not what the disk nodes have deleted.
   */
  private ArchivistRequest.Stance stance() {
    if (wouldLeaveGap) {
      return ArchivistRequest.Stance.WOULD_LEAVE_GAP;
    }
    return failures >= MOST_FAILURES && missingSince == null
        ? ArchivistRequest.Stance.IS_STUCK
        : ArchivistRequest.Stance.GOES_ON;
  }

  /** Another coordinator may still have the entries that this one lacks. */
  private boolean shouldGiveWay() {
    Head last = archivist.archive().head();
    return last != null
        && !leavesGap
        && continuesFrom() == 0
        && !archivist.mayLeaveGap()
        && TimeUnit.NANOSECONDS.toMillis(loop.wallNanos()) - last.millis()
            < RecentEntries.KEPT_FOR.toMillis();
  }

  void run() {
    if (!archivist.runs(this)) {
      return;
    }
    long began = loop.nanoTime();
    madeProgress("reaching the folder");
    completedFuture(Done.DONE)
        .thenCompose(_ -> checkClaim())
        .thenCompose(_ -> {
          wouldLeaveGap = shouldGiveWay();
          return wouldLeaveGap
              ? completedFuture(Done.DONE)
              : resume().thenCompose(this::copy).thenApply(_ -> Done.DONE);
        })
        .whenComplete((_, failure) -> {
          present = null;
          activity = "waiting for the next round";
          loop.schedule(
              failure == null ? succeeded(began) : failed(TallowException.of(failure)), this::run);
        });
  }

  private Duration succeeded(long began) {
    if (error != null) {
      LOG.info("The archive goes on");
    }
    error = null;
    failures = 0;
    missingSince = null;
    return Duration.ofNanos(Math.max(0, began + PERIOD.toNanos() - loop.nanoTime()));
  }

  private Duration failed(TallowException failure) {
    if (error == null && archivist.runs(this)) {
      LOG.warn("A round of the archive failed, and is tried again: {}", failure.getMessage());
    }
    error = failure.getMessage();
    if (failure.code() == ErrorCode.SERIALIZATION_FAILURE) {
      missingSince = requireNonNullElse(missingSince, loop.nanoTime());
      if (loop.nanoTime() - missingSince > PATIENCE_WITH_LOSS.toNanos()) {
        leaveGap(failure);
      }
    }
    return AFTER_FAILURE.after(++failures);
  }

  private void leaveGap(TallowException cause) {
    if (!leavesGap) {
      gapCause = cause.getMessage();
    }
    leavesGap = true;
  }

  /** A history's claim comes before all its files, and before it reads another's floor. */
  private CompletableFuture<?> checkClaim() {
    ArchiveState archive = archivist.archive();
    CompletableFuture<Done> claimed =
        archive.head() == null && holdings == null
            ? history.folder().reserve().thenCompose(_ -> history.folder().claim(history.id()))
            : completedFuture(Done.DONE);
    return claimed
        .thenCompose(_ -> history.folder().requireClaim(history.id()))
        .thenAccept(
            claims -> otherClaims = claims.stream().filter(id -> !id.equals(history.id())).toList())
        .thenCompose(_ -> history.floor())
        .thenAccept(floor -> {
          // It was forgotten before its first round, and has claimed again since.
          if (floor > archive.nextRound()) {
            throw history
                .files()
                .unusable(
                    "history " + history.id() + " was forgotten; run tallow archive start again");
          }
        });
  }

  /** Takes up the last round, which may be another archivist's, or one whose reply was lost. */
  private CompletableFuture<Holdings> resume() {
    requireAppointment();
    ArchiveState archive = archivist.archive();
    Head latest = archive.head();
    if (holdings != null && archive.nextRound() <= nextRound()) {
      return publish().thenApply(_ -> requireNonNull(holdings));
    }
    holdings = null;
    head = latest;
    leavesGap = false;
    return publish()
        .thenCompose(_ -> latest != null ? load(latest) : borrow(archive.origin()))
        .thenCombine(
            history.drafts(nextRound()),
            (loaded, found) -> {
              found.forEach(loaded::add);
              drafts = found.size();
              return loaded;
            })
        .exceptionally(failure -> {
          TallowException refusal = TallowException.of(failure);
          if (refusal.code().isTemporary() || !isPublished()) {
            throw refusal;
          }
          LOG.warn("Archiving everything anew: {}", refusal.getMessage());
          leaveGap(refusal);
          return new Holdings();
        })
        .thenApply(loaded -> {
          holdings = loaded;
          return loaded;
        });
  }

  private CompletableFuture<Holdings> load(Head last) {
    var its = new History(history.folder(), last.history());
    return its.rounds(Chain.of(last).first(), last.round())
        .thenCombine(
            its.read(last.file()),
            (earlier, own) -> Stream.concat(earlier.stream(), Stream.of(own)).toList())
        .thenCompose(its::holdings);
  }

  /** Our claim now stops all pruning, so what lies above the published floor stays. */
  private CompletableFuture<Holdings> borrow(@Nullable Head origin) {
    if (origin == null) {
      return completedFuture(new Holdings());
    }
    return new History(history.folder(), origin.history())
        .floor()
        .thenCompose(floor ->
            floor > Chain.of(origin).first() ? completedFuture(new Holdings()) : load(origin))
        .thenApply(borrowed -> {
          borrowed.forgetLogs();
          return borrowed;
        });
  }

  private boolean isPublished() {
    return head == null || publishedMillis == head.millis();
  }

  private CompletableFuture<?> publish() {
    Head last = head;
    return last == null || isPublished()
        ? completedFuture(Done.DONE)
        : history.publish(last).thenRun(() -> publishedMillis = last.millis());
  }

  private long nextRound() {
    return head == null ? 1 : head.round() + 1;
  }

  /** The stamp of the last round, if the next can hold every checkpoint since. Otherwise 0. */
  private long continuesFrom() {
    Head last = archivist.archive().head();
    return last != null && !leavesGap && archivist.recent().reachBackTo(last) ? last.stamp() : 0;
  }

  private CompletableFuture<?> copy(Holdings held) {
    requireAppointment();
    long from = continuesFrom();
    var attempt = new Try(loop.nanoTime(), from != 0 ? from : archivist.state().index());
    present = attempt;
    madeProgress("waiting for a checkpoint");
    // After a gap, the pins must be in place before the checkpoint.
    return (from != 0 ? completedFuture(Done.DONE) : archivist.tellDisks(pin()))
        .thenCompose(_ -> archivist.nextCheckpoint())
        .thenCompose(checkpoint -> {
          requireAppointment();
          if (archivist.archive().nextRound() != nextRound()) {
            throw new TallowException(ErrorCode.UNAVAILABLE, "another archivist has made a round");
          }
          long firstStamp = continuesFrom();
          leavesGap = firstStamp == 0;
          List<Noted> entries =
              archivist.recent().all().stream()
                  .filter(each -> !leavesGap && each.sequence() <= checkpoint.snapshot().sequence())
                  .toList();
          var copies = new RoundCopies(archivist, this, held, checkpoint, entries, nextRound());
          madeProgress("copying logs");
          return copies
              .copyLogs()
              .thenCompose(highestStamp -> {
                attempt.logsFrom = checkpoint.stamp();
                attempt.hasLogs = true;
                return copies
                    .copyObjects()
                    .thenCompose(_ -> store(held, checkpoint, firstStamp, entries, highestStamp));
              });
        });
  }

  private CompletableFuture<?> store(
      Holdings held, Capture checkpoint, long firstStamp, List<Noted> entries, long highestStamp) {
    madeProgress("storing the catalog");
    Head last = head;
    long number = nextRound();
    long longestChain =
        Math.min(LONGEST_CHAIN.toMillis(), archivist.archive().keepMillis() / LEAST_CHAINS_KEPT);
    Chain chain =
        last != null
                && firstStamp != 0
                && Math.abs(checkpoint.millis() - Chain.of(last).millis()) < longestChain
            ? Chain.of(last)
            : new Chain(
                number,
                checkpoint.millis(),
                checkpoint.snapshot().ledger().nextId(),
                firstStamp == 0);
    Holdings.Image needed = held.neededBy(checkpoint);
    Holdings.Image news = firstStamp == 0 ? new Holdings().news() : held.news();
    CompletableFuture<Optional<Round.Base>> base =
        chain.first() != number
            ? completedFuture(Optional.empty())
            : history
                .write(number, checkpoint.snapshot()::encode)
                .thenCombine(
                    history.write(number, () -> Codec.encode(needed)),
                    (catalog, whole) ->
                        Optional.of(new Round.Base(catalog, whole, archivist.clusterId())));
    return base.thenCompose(
            whole -> {
              var round =
                  new Round(
                      Round.FORMAT,
                      number,
                      checkpoint.stamp(),
                      checkpoint.millis(),
                      checkpoint.cut(),
                      last == null ? 0 : last.millis(),
                      firstStamp,
                      entries.stream().map(Noted::bytes).toList(),
                      news,
                      whole.orElse(null));
              return history.write(number, () -> Codec.encode(round));
            })
        .thenCompose(file ->
            commit(
                new Head(
                    history.id(),
                    number,
                    checkpoint.stamp(),
                    checkpoint.snapshot().sequence(),
                    checkpoint.millis(),
                    chain.name(),
                    file,
                    last == null ? 0 : last.millis()),
                needed,
                highestStamp));
  }

  private CompletableFuture<?> commit(Head next, Holdings.Image needed, long highestStamp) {
    requireAppointment();
    return archivist
        .leader()
        .call(new CoordinatorRequest.CommitRound(next, highestStamp), COMMIT_LIMIT)
        .exceptionally(failure -> {
          TallowException refusal = TallowException.of(failure);
          // Some of its checkpoints would lack records whose stamps are too high.
          if (refusal.code() == ErrorCode.INVALID_VALUE) {
            leaveGap(refusal);
          }
          throw refusal;
        })
        .thenCompose(_ -> {
          if (leavesGap && next.previousMillis() != 0) {
            LOG.warn(
                "The archive has a gap from {} to {}, since {}",
                Instant.ofEpochMilli(next.previousMillis()),
                Instant.ofEpochMilli(next.millis()),
                gapCause != null
                    ? gapCause
                    : "this coordinator no longer had the changes of that time");
          }
          head = next;
          leavesGap = false;
          gapCause = null;
          holdings = new Holdings();
          holdings.load(needed);
          return publish();
        })
        .thenRun(() -> pruning.afterRound(next, otherClaims.isEmpty()));
  }

  /** What the disk nodes should keep now. A try that has stalled for minutes keeps nothing. */
  Pin pin() {
    Try attempt = present;
    long now = loop.nanoTime();
    long longest = RecentEntries.KEPT_FOR.toNanos();
    if (attempt == null || now - progressAt > longest) {
      long from = continuesFrom() == 0 ? Pin.NOTHING : continuesFrom();
      return new Pin(Pin.Holder.ARCHIVE, from, from);
    }
    boolean willLeaveGap = attempt.hasLogs && now - attempt.began > longest;
    return new Pin(
        Pin.Holder.ARCHIVE, willLeaveGap ? Pin.NOTHING : attempt.logsFrom, attempt.objectsFrom);
  }

  /** A round after a gap may take hours, so the next archivist must find what it has copied. */
  CompletableFuture<Done> noteDraft(long round, ArchiveRequest.Copies copies) {
    return history.writeDraft(round, drafts++, copies);
  }

  /** It comes before anything else names those listings, so pruning finds what they borrow. */
  CompletableFuture<Done> noteLoan(long round, ArchiveRequest.Copies copies) {
    return history.writeLoan(round, copies);
  }

  ArchiveRequest.Destination destination(long round) {
    return new ArchiveRequest.Destination(
        history.files().path(), history.id(), round, loop.random().nextLong());
  }

  void madeProgress(String now) {
    activity = now;
    progressAt = loop.nanoTime();
  }

  void requireAppointment() {
    if (!archivist.runs(this)) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "this coordinator is no longer the archivist");
    }
  }
}
