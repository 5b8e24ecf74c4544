package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.FolderCheck.Verdict;
import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.RecentEntries.Noted;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Loss;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the rounds of one history, for as long as this coordinator is the archivist (S27). A round
 * checks the folder, picks a checkpoint, has the logs and then the objects copied, stores an index,
 * commits, and writes its marker. A try that fails is followed by one at a later checkpoint, which
 * keeps its files.
 */
final class Rounds {
  private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
  static final Duration PERIOD = Duration.ofSeconds(10);
  static final Duration LONGEST_CHAIN = Duration.ofMinutes(10);

  /** A restore replays a chain's Raft entries, which hold the rows of upserts and blocks. */
  private static final long MOST_CHAIN_BYTES = 64 << 20;

  private static final int LEAST_CHAINS_KEPT = 4;
  private static final int MOST_FAILURES = 4;
  private static final Backoff AFTER_FAILURE =
      Backoff.doubling(Duration.ofMillis(500), Duration.ofSeconds(4));
  private static final Duration LONGEST_STEP = Duration.ofMinutes(1);
  private static final Duration COMMIT_LIMIT = Duration.ofSeconds(10);

  /** A read also fails while disk nodes restart, which is no reason for a gap. */
  private static final Duration PATIENCE_WITH_LOSS = Duration.ofSeconds(8);

  private static final String ENTRIES_GONE =
      "no coordinator still had the changes of that time: the archive was stopped or too far behind, or all had restarted";

  /** One try at a round. */
  private static final class Try {
    final long began;
    long capturedAt;
    List<Loss> mends = List.of();
    long logsFrom;
    final long objectsFrom;
    boolean hasLogs;
    boolean isStoring;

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
  private final Workers workers;
  private final Inspector inspector;

  /** They build on {@link #head}. */
  private @Nullable Holdings holdings;

  /** False while they are being made anew, because the folder has lost the head. */
  private boolean holdingsNeedHead;

  /** The losses that the holdings have forgotten, so that each try keeps what it has copied. */
  private List<Loss> forgotten = List.of();

  private long firstDamaged;
  private @Nullable Long gapFromMillis;
  private @Nullable Head head;
  private @Nullable Try present;
  private boolean isSilenced;
  private boolean wouldLeaveGap;
  private boolean leavesGap;
  private @Nullable String gapCause;
  private @Nullable Long missingSince;
  private long progressAt;
  private int failures;
  private int drafts;
  private @Nullable Head published;
  private long takenRound;
  private Loop.@Nullable Timer pause;
  private List<String> otherClaims = List.of();
  private String activity = "starting";
  private @Nullable String error;

  Rounds(Archivist archivist, ArchiveState archive) {
    this.archivist = archivist;
    loop = archivist.loop();
    history = new History(new ArchiveFolder(loop, archive.folder()), archive.history());
    pruning = new Pruning(archivist, history, this::requireAppointment);
    workers = new Workers(archivist, this::destination, this::requireAppointment);
    inspector = new Inspector(archivist, history, workers);
  }

  Workers workers() {
    return workers;
  }

  String history() {
    return history.id();
  }

  ArchivistRequest.Progress progress() {
    if (pause == null
        && (present == null || present.isStoring)
        && archivist.silence().hasLasted(history.folder(), progressAt)) {
      error = history.files().unusable("it does not answer").getMessage();
      isSilenced = true;
    }
    return new ArchivistRequest.Progress(
        archivist.state().index(),
        published == null ? 0 : published.millis(),
        otherClaims,
        activity,
        Stream.of(error, stall(), inspector.error(), workers.error(), pruning.error())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        stance(),
        takenRound,
        inspector.checkedStamp());
  }

  /** Uploads that hang fail only after many minutes, or never, though a listing may answer. */
  private <T> CompletableFuture<T> watched(CompletableFuture<T> uploads) {
    return archivist
        .uploads()
        .watch(
            uploads,
            () -> {
              error = history.files().unusable("uploads to it do not end").getMessage();
              isSilenced = true;
              return archivist.runs(this);
            });
  }

  /** The storage nodes' copies may take hours, so a long step is only reported. */
  private @Nullable String stall() {
    Duration waited = Duration.ofNanos(loop.nanoTime() - progressAt);
    return pause == null && waited.compareTo(LONGEST_STEP) > 0
        ? "%s has not got on for %d s; the folder is slow, or hangs"
            .formatted(activity, waited.toSeconds())
        : null;
  }

  /**
   * Another coordinator may reach what this one cannot, but not what the disk nodes have deleted.
   */
  private ArchivistRequest.Stance stance() {
    if (wouldLeaveGap) {
      return ArchivistRequest.Stance.WOULD_LEAVE_GAP;
    }
    return isSilenced || (failures >= MOST_FAILURES && missingSince == null)
        ? ArchivistRequest.Stance.IS_STUCK
        : ArchivistRequest.Stance.GOES_ON;
  }

  /** Another coordinator may still have the entries that this one lacks, or see the last round. */
  private boolean shouldGiveWay(Verdict verdict) {
    return !leavesGap
        && !archivist.mayLeaveGap()
        && (verdict == Verdict.IS_BEHIND || (continuesFrom() == 0 && archivist.hasRecentHead()));
  }

  void run() {
    pause = null;
    if (!archivist.runs(this)) {
      return;
    }
    long began = loop.nanoTime();
    madeProgress("reaching the folder");
    ArchiveState archive = archivist.archive();
    // The reply to its own commit can come before the entry.
    Head last = nextRound() > archive.nextRound() ? head : archive.head();
    completedFuture(new FolderCheck(history, archive, last))
        .thenCompose(check -> watched(check.run()))
        .thenCompose(found -> {
          otherClaims = found.otherClaims();
          return goOnFrom(last, found.verdict());
        })
        .whenComplete((_, failure) -> {
          present = null;
          activity = "waiting for the next round";
          pause =
              loop.schedule(
                  failure == null ? succeeded(began) : failed(TallowException.of(failure)),
                  this::run);
        });
  }

  /** Begins the next round now, unless one is under way or has just failed. */
  void hurry() {
    if (pause != null && failures == 0 && !wouldLeaveGap) {
      pause.cancel();
      run();
    }
  }

  private CompletableFuture<?> goOnFrom(@Nullable Head last, Verdict verdict) {
    requireAppointment();
    takenRound = verdict != Verdict.IS_TAKEN ? 0 : last == null ? 1 : last.round() + 1;
    if (takenRound != 0) {
      throw history
          .files()
          .unusable(
              "another cluster has gone on with history " + history.id() + ", or has pruned it");
    }
    published = verdict == Verdict.IS_BEHIND ? null : last;
    wouldLeaveGap = shouldGiveWay(verdict);
    if (wouldLeaveGap) {
      return completedFuture(Done.DONE);
    }
    workers.review();
    return resume(last, verdict)
        .thenCompose(held -> mend(held, verdict).thenCompose(mends -> copy(held, mends)));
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
    leaveGap(cause.getMessage());
  }

  private void leaveGap(@Nullable String cause) {
    if (gapCause == null) {
      gapCause = cause;
    }
    leavesGap = true;
  }

  /** Takes up the last round, which may be another archivist's, or one whose reply was lost. */
  private CompletableFuture<Holdings> resume(@Nullable Head last, Verdict verdict) {
    boolean isLost = verdict == Verdict.IS_BEHIND;
    if (holdings != null && Objects.equals(last, head) && !(isLost && holdingsNeedHead)) {
      return completedFuture(holdings);
    }
    holdings = null;
    forgotten = List.of();
    head = last;
    leavesGap = false;
    gapCause = null;
    gapFromMillis = null;
    holdingsNeedHead = !isLost;
    CompletableFuture<Holdings> earlier =
        isLost
            ? completedFuture(new Holdings())
            : last != null ? load(last) : borrow(archivist.archive().origin());
    return earlier
        .exceptionally(failure -> {
          TallowException refusal = TallowException.of(failure);
          if (refusal.code().isTemporary()) {
            throw refusal;
          }
          LOG.warn("Archiving everything anew: {}", refusal.getMessage());
          leaveGap(refusal);
          return new Holdings();
        })
        .thenCombine(
            history.drafts(nextRound()),
            (loaded, found) -> {
              found.forEach(loaded::add);
              drafts = found.size();
              holdings = loaded;
              return loaded;
            });
  }

  private CompletableFuture<Holdings> load(Head last) {
    var its = new History(history.folder(), last.history());
    long first = Chain.of(last).first();
    var loaded = new Holdings();
    Function<Round, CompletableFuture<Boolean>> add =
        round -> its.load(round, round.number() == first, loaded).thenApply(_ -> true);
    return its.visit(first, last.round(), add)
        .thenCompose(_ -> its.read(last.file()))
        .thenCompose(add)
        .thenApply(_ -> loaded);
  }

  /**
   * A round that replaces lost files follows a gap, so that it begins a chain which needs none of
   * them. Gives those that the inspector has found.
   */
  private CompletableFuture<List<Loss>> mend(Holdings held, Verdict verdict) {
    Head last = head;
    List<Loss> losses = inspector.losses();
    if (last == null || (verdict == Verdict.AGREES && losses.isEmpty())) {
      return completedFuture(List.of());
    } else if (verdict == Verdict.IS_BEHIND) {
      leaveGap("the folder has lost round " + last.round());
      return beginGapBefore(nextRound()).thenApply(_ -> losses);
    }
    long first = verdict == Verdict.AGREES ? last.round() : Chain.of(last).first();
    if (!losses.isEmpty() && !losses.equals(forgotten)) {
      forgotten = losses;
      firstDamaged = inspector.forget(losses, held, last);
    }
    leaveGap(
        losses.isEmpty()
            ? "a marker before round " + last.round() + " is missing"
            : Inspector.describe(losses.getFirst()));
    var damage =
        new History.Damage(losses.isEmpty() ? first : Math.min(first, firstDamaged), nextRound());
    return watched(history.noteDamage(damage))
        .thenCompose(_ -> beginGapBefore(damage.first()))
        .thenApply(_ -> losses);
  }

  /** The gap that is reported also covers the moments that were lost with the files. */
  private CompletableFuture<?> beginGapBefore(long round) {
    return history
        .lastMomentBefore(round)
        .thenAccept(millis -> gapFromMillis = millis.orElse(archivist.archive().startedAtMillis()));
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

  private long nextRound() {
    return head == null ? 1 : head.round() + 1;
  }

  /** The stamp of the last round, if the next can hold every checkpoint since. Otherwise 0. */
  private long continuesFrom() {
    Head last = archivist.archive().head();
    return last != null && !leavesGap && archivist.recent().reachBackTo(last) ? last.stamp() : 0;
  }

  private CompletableFuture<?> copy(Holdings held, List<Loss> mends) {
    requireAppointment();
    long from = continuesFrom();
    var attempt = new Try(loop.nanoTime(), from != 0 ? from : archivist.state().index());
    attempt.mends = mends;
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
          attempt.capturedAt = loop.nanoTime();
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
                    .thenCompose(_ -> {
                      attempt.isStoring = true;
                      return watched(store(held, checkpoint, firstStamp, entries));
                    })
                    .thenCompose(
                        next -> commit(next, held.neededBy(checkpoint), highestStamp, attempt));
              });
        });
  }

  private CompletableFuture<Head> store(
      Holdings held, Capture checkpoint, long firstStamp, List<Noted> entries) {
    madeProgress("storing the catalog");
    Head last = head;
    long number = nextRound();
    long longestChain =
        Math.min(LONGEST_CHAIN.toMillis(), archivist.archive().keepMillis() / LEAST_CHAINS_KEPT);
    Chain chain =
        last != null
                && firstStamp != 0
                && last.chainBytes() < MOST_CHAIN_BYTES
                && checkpoint.millis() >= last.millis()
                && Math.abs(checkpoint.millis() - Chain.of(last).millis()) < longestChain
            ? Chain.of(last)
            : new Chain(
                number,
                checkpoint.millis(),
                checkpoint.snapshot().ledger().nextId(),
                firstStamp == 0);
    Holdings.Image news = firstStamp == 0 ? new Holdings().news() : held.news();
    Holdings.Image needed = chain.first() == number ? held.neededBy(checkpoint) : news;
    long chainBytes =
        last == null || chain.first() == number
            ? 0
            : last.chainBytes() + entries.stream().mapToLong(each -> each.bytes().length).sum();
    ArchiveState.Gap lastGap =
        last == null
            ? null
            : firstStamp != 0
                ? last.lastGap()
                : new ArchiveState.Gap(
                    requireNonNullElse(gapFromMillis, last.millis()),
                    checkpoint.millis(),
                    requireNonNullElse(gapCause, ENTRIES_GONE));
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
        .thenApply(file ->
            new Head(
                history.id(),
                number,
                checkpoint.stamp(),
                checkpoint.snapshot().sequence(),
                checkpoint.millis(),
                chain.name(),
                file,
                last == null ? 0 : last.millis(),
                chainBytes,
                lastGap));
  }

  private CompletableFuture<?> commit(
      Head next, Holdings.Image needed, long highestStamp, Try attempt) {
    requireAppointment();
    long age = Math.max(1, TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - attempt.capturedAt));
    return archivist
        .leader()
        .call(new CoordinatorRequest.CommitRound(next, highestStamp, age), COMMIT_LIMIT)
        .exceptionally(failure -> {
          TallowException refusal = TallowException.of(failure);
          // Some of its checkpoints would lack records whose stamps are too high.
          if (refusal.code() == ErrorCode.INVALID_VALUE) {
            leaveGap(refusal);
          }
          throw refusal;
        })
        .thenCompose(_ -> {
          ArchiveState.Gap gap = next.lastGap();
          if (leavesGap && gap != null) {
            LOG.warn(
                "The archive has a gap from {} to {}, since {}",
                Instant.ofEpochMilli(gap.fromMillis()),
                Instant.ofEpochMilli(gap.toMillis()),
                gap.cause());
          }
          head = next;
          leavesGap = false;
          gapCause = null;
          gapFromMillis = null;
          holdings = new Holdings();
          holdings.load(needed);
          holdingsNeedHead = true;
          inspector.noteMended(attempt.mends);
          return watched(history.publish(next));
        })
        .thenRun(() -> {
          published = next;
          if (Chain.of(next).first() == next.round()) {
            archivist.uploads().noteLargest(Duration.ofNanos(loop.nanoTime() - progressAt));
          }
          pruning.afterRound(next, otherClaims.isEmpty());
          if (Feature.READ_BACK.isOn(archivist.state().version())) {
            inspector
                .afterRound(next, needed, archivist.handsOver())
                .thenAcceptAsync(
                    hasFound -> {
                      if (hasFound) {
                        hurry();
                      }
                    },
                    loop);
          }
        });
  }

  /**
   * What the disk nodes should keep now. Each archivist's pin replaces the last, so it covers what
   * any coordinator would need to go on from the committed head. A try adds its own needs, unless
   * it has stalled for minutes.
   */
  Pin pin() {
    Head last = archivist.archive().head();
    long forHead =
        last != null && !leavesGap && archivist.hasRecentHead() ? last.stamp() : Pin.NOTHING;
    Try attempt = present;
    long now = loop.nanoTime();
    long longest = RecentEntries.KEPT_FOR.toNanos();
    if (attempt == null || now - progressAt > longest) {
      return new Pin(Pin.Holder.ARCHIVE, forHead, forHead);
    }
    boolean willLeaveGap = attempt.hasLogs && now - attempt.began > longest;
    return new Pin(
        Pin.Holder.ARCHIVE,
        Math.min(forHead, willLeaveGap ? Pin.NOTHING : attempt.logsFrom),
        Math.min(forHead, attempt.objectsFrom));
  }

  /** A round after a gap may take hours, so the next archivist must find what it has copied. */
  CompletableFuture<Done> noteDraft(long round, ArchiveRequest.Copies copies) {
    return watched(history.writeDraft(round, drafts++, copies));
  }

  /** It comes before anything else names those listings, so pruning finds what they borrow. */
  CompletableFuture<Done> noteLoan(long round, ArchiveRequest.Copies copies) {
    return watched(history.writeLoan(round, copies));
  }

  private ArchiveRequest.Destination destination() {
    return new ArchiveRequest.Destination(
        history.files().path(),
        history.id(),
        nextRound(),
        loop.random().nextLong(),
        published == null ? null : history.fileOf(History.Marker.of(published)));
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
