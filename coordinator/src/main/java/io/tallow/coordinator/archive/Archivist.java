package io.tallow.coordinator.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.procedures.ArchivedTables;
import io.tallow.coordinator.procedures.HandOverSite;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.Archived;
import io.tallow.wire.ArchivistRequest;
import io.tallow.wire.DiskRequest.Pin;
import io.tallow.wire.Done;
import io.tallow.wire.Role;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's part in the archive (S27). The <em>archivist</em> is the coordinator that the
 * leader keeps asking to make {@link Rounds}, and is a follower if there is one. It works from the
 * entries that it receives anyway, so the leader sends nothing for any region. Two archivists at
 * once do no harm, since only one can commit each round.
 */
public final class Archivist {
  /** Longer than an election, so that a new leader finds the work still under way. */
  private static final Duration APPOINTMENT = Duration.ofSeconds(10);

  private static final Duration RENEWAL = Pin.LASTS.dividedBy(10);
  private static final Duration CHECKPOINT_LIMIT = Duration.ofSeconds(10);
  private static final Duration PIN_LIMIT = Duration.ofMillis(500);

  private final Environment environment;
  private final CoordinatorClient leader;
  private final Supplier<Committed> committed;
  private final String clusterId;
  private final RecentEntries recent;
  private final ArchiveReader reader;
  private @Nullable Rounds rounds;
  private long appointedAt;
  private ArchiveState.@Nullable Head seenHead;
  private long headSeenAt;
  private final Silence silence = new Silence();
  private final UploadPatience uploads;
  private final Map<ArchivistRequest.FindPoint, CompletableFuture<Archived.Point>> searches =
      new HashMap<>();
  private boolean mayLeaveGap;
  private @Nullable CompletableFuture<Capture> wanted;

  public Archivist(
      Environment environment,
      CoordinatorClient leader,
      Supplier<Committed> committed,
      String clusterId) {
    this.environment = environment;
    this.leader = leader;
    this.committed = committed;
    this.clusterId = clusterId;
    recent = new RecentEntries(environment.loop());
    reader = new ArchiveReader(environment.loop());
    uploads = new UploadPatience(environment.loop());
  }

  String clusterId() {
    return clusterId;
  }

  /** Applies an entry as {@link Committed#apply} does, and notes what the archive needs of it. */
  public boolean apply(Entry entry, byte[] bytes, LongConsumer touched) {
    Committed before = committed.get();
    ArchiveState archive = before.cluster().archive();
    if (entry.sequence() != before.sequence() + 1) {
      return before.apply(entry, touched);
    }
    if (archive == null || !archive.isRunning()) {
      recent.clear();
      return before.apply(entry, touched);
    }
    CompletableFuture<Capture> waiting = wanted;
    if (waiting != null && entry.cut() != null && !entry.changes().isEmpty()) {
      wanted = null;
      Capture checkpoint = Capture.of(before, entry);
      // By then the stamp of this process has risen.
      loop().execute(() -> waiting.complete(checkpoint));
    }
    recent.apply(before, entry, bytes, touched);
    noteHead();
    Rounds present = rounds;
    if (present != null && recent.areFillingUp()) {
      loop().execute(present::hurry);
    }
    return true;
  }

  private void noteHead() {
    ArchiveState.Head head = archive().head();
    if (!Objects.equals(head, seenHead)) {
      seenHead = head;
      headSeenAt = loop().nanoTime();
    }
  }

  /** Whether some coordinator may still have all entries since the last round. */
  boolean hasRecentHead() {
    noteHead();
    return seenHead != null && loop().nanoTime() - headSeenAt < RecentEntries.KEPT_FOR.toNanos();
  }

  Silence silence() {
    return silence;
  }

  UploadPatience uploads() {
    return uploads;
  }

  /** Whether a hand-over waits for its last round. */
  boolean handsOver() {
    return archive().refusesWrites()
        && committed.get().ledger().unfinished().stream()
            .anyMatch(each -> each.step() instanceof HandOverSite.AwaitRound);
  }

  /** The state has been replaced with a snapshot's. */
  public void skippedEntries() {
    recent.clear();
    rounds = null;
  }

  public CompletableFuture<?> handle(ArchivistRequest<?> request) {
    return switch (request) {
      case ArchivistRequest.RunRounds run -> completedFuture(appoint(run));
      case ArchivistRequest.FindPoint find -> search(find);
      case ArchivistRequest.ReadArchivedHeader read ->
          reader.read(read.folder(), read.point()).thenApply(ArchivedTables::header);
      case ArchivistRequest.ReadArchivedTables read ->
          reader
              .read(read.folder(), read.point())
              .thenApply(all -> all.tables(read.first(), read.end()));
    };
  }

  /** A search for a procedure may read many chains, so a repeated request joins it. */
  private CompletableFuture<Archived.Point> search(ArchivistRequest.FindPoint request) {
    CompletableFuture<Archived.Point> search = searches.get(request);
    if (search == null) {
      search =
          new PointSearch(new ArchiveFolder(loop(), request.folder()))
              .find(request.wish(), request.ownHistory());
      if (request.wish().beforeProcedure() != 0) {
        searches.put(request, search);
        search.whenComplete((_, _) -> searches.remove(request));
      }
    }
    return search.copy();
  }

  private ArchivistRequest.Progress appoint(ArchivistRequest.RunRounds request) {
    if (!isRunning(request.history())) {
      return ArchivistRequest.Progress.starting(state().index());
    }
    mayLeaveGap = request.mayLeaveGap();
    Rounds present = rounds;
    if (present == null || !runs(present)) {

      present = new Rounds(this, archive());
      rounds = present;
      appointedAt = loop().nanoTime();
      renewPins(present);
      present.run();
    }
    appointedAt = loop().nanoTime();
    ArchivistRequest.Progress progress = present.progress();
    if (progress.stance() != ArchivistRequest.Stance.GOES_ON) {
      rounds = null;
    }
    return progress;
  }

  private boolean isRunning(String history) {
    ArchiveState archive = state().archive();
    return archive != null && archive.isRunning() && archive.history().equals(history);
  }

  /** Once this is false for some rounds, it stays so. */
  boolean runs(Rounds some) {
    if (some.equals(rounds)
        && (!isRunning(some.history())
            || loop().nanoTime() - appointedAt > APPOINTMENT.toNanos())) {
      rounds = null;
    }
    return some.equals(rounds);
  }

  /** One that is deposed leaves the pins to its successor. */
  private void renewPins(Rounds of) {
    if (runs(of)) {
      var _ = tellDisks(of.pin());
      loop().schedule(RENEWAL, () -> renewPins(of));
    } else if (!archive().isRunning()) {
      var _ = tellDisks(new Pin(Pin.Holder.ARCHIVE, Pin.NOTHING, Pin.NOTHING));
    }
  }

  /** A disk node that is away pins nothing. */
  CompletableFuture<Done> tellDisks(Pin pin) {
    return Parallel.each(
        loop(),
        state().nodes(Role.DISK).iterator(),
        disk ->
            network()
                .call(disk.identity().address(), pin, PIN_LIMIT)
                .exceptionally(_ -> Done.DONE));
  }

  /** The leader changes the catalog every second. */
  CompletableFuture<Capture> nextCheckpoint() {
    var captured = new CompletableFuture<Capture>();
    wanted = captured;
    loop()
        .schedule(
            CHECKPOINT_LIMIT,
            () ->
                captured.completeExceptionally(
                    new TallowException(
                        ErrorCode.UNAVAILABLE,
                        "there is no checkpoint, since a storage node does not answer the leader or the archivist is behind")));
    return captured;
  }

  ClusterState state() {
    return committed.get().cluster();
  }

  ArchiveState archive() {
    return requireNonNull(state().archive());
  }

  RecentEntries recent() {
    return recent;
  }

  boolean mayLeaveGap() {
    return mayLeaveGap;
  }

  CoordinatorClient leader() {
    return leader;
  }

  Loop loop() {
    return environment.loop();
  }

  Network network() {
    return environment.network();
  }
}
