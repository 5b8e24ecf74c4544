package io.tallow.coordinator.leader;

import io.tallow.coordinator.archive.PointSearch;
import io.tallow.coordinator.procedures.ArchiveCalls;
import io.tallow.coordinator.procedures.ArchiveFacts;
import io.tallow.coordinator.procedures.ChangeArchive;
import io.tallow.coordinator.procedures.Restore;
import io.tallow.coordinator.state.Change;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.ArchivistRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Reports;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The leader's part in the archive (S27). It changes the catalog every second, so that each second
 * has a checkpoint, keeps an archivist at work, and commits its rounds and floors.
 */
final class ArchiveKeeper implements ArchiveFacts {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int MOST_STRIKES = 3;
  private static final int MOMENTS_KEPT = 4;
  private static final String STAMP_AHEAD =
      "a node has heard from a copy of this cluster that is further on, so a round could miss"
          + " rows; keep the copy apart, stop all nodes at once, and start them";
  private static final ArchivistRequest.Progress UNKNOWN = ArchivistRequest.Progress.starting(0);

  private final Workspace workspace;
  private boolean isAwake;
  private String history = "";
  private ArchivistRequest.Progress progress = UNKNOWN;
  private long publishedMillis;
  private long checkedStamp;

  /** When the latest rounds' moments were, on the monotonic clock. A step then changes no lag. */
  private final SequencedMap<Long, Long> nanosByMillis = new LinkedHashMap<>();

  private @Nullable String error;

  private @Nullable String follower;

  /** The coordinators that have given up or fallen silent since the last round. */
  private final Set<String> failed = new HashSet<>();

  /** Whether one of those would have left a gap. It may do so once all the others have tried. */
  private boolean hasOneDeclined;

  private boolean mayLeaveGap;

  private long indexAtLastCall;
  private int strikes;

  ArchiveKeeper(Workspace workspace) {
    this.workspace = workspace;
    workspace.context().takeArchivedFrom(this);
  }

  @Override
  public long publishedMillis() {
    return publishedMillis;
  }

  @Override
  public long checkedStamp() {
    return checkedStamp;
  }

  @Override
  public CompletableFuture<Long> keepMillisOf(ArchiveFolder folder) {
    return new PointSearch(folder).keepMillis();
  }

  /** Call it at the start of the term, and after each entry. */
  void wake() {
    workspace.timeSharing().wake();
    ArchiveState archive = workspace.committed().cluster().archive();
    if (!isAwake && archive != null && archive.isRunning()) {
      isAwake = true;
      workspace.term().soon(this::tend);
    }
  }

  private void tend() {
    ArchiveState archive = workspace.committed().cluster().archive();
    if (archive == null || !archive.isRunning()) {
      progress = UNKNOWN;
      error = null;
      isAwake = false;
      return;
    }
    workspace.term().schedule(PERIOD, this::tend);
    if (!archive.history().equals(history)) {
      history = archive.history();
      progress = UNKNOWN;
      error = null;
      publishedMillis = 0;
      checkedStamp = 0;
    }
    var _ = lagMillis(archive);
    workspace.changeAtLeisure(new Change.CheckpointTaken());
    NodeIdentity chosen = choose();
    long expected = indexAtLastCall;
    indexAtLastCall = workspace.committed().cluster().index();
    workspace
        .term()
        .call(
            chosen.address(),
            new ArchivistRequest.RunRounds(history, keptFromMillis(archive), mayLeaveGap),
            PERIOD,
            (reply, _) -> {
              if (reply != null && archive.history().equals(history)) {
                note(reply);
              }
              strikes = reply == null || reply.index() < expected ? strikes + 1 : 0;
              if (strikes >= MOST_STRIKES
                  || (reply != null && reply.stance() != ArchivistRequest.Stance.GOES_ON)) {
                strikes = 0;
                failed.add(chosen.name());
              }
            });
  }

  /** A follower keeps the work while it can do it. The leader itself comes last. */
  private NodeIdentity choose() {
    List<NodeIdentity> all = new ArchiveCalls(workspace.context()).helpers();
    if (all.stream().allMatch(each -> failed.contains(each.name()))) {
      failed.clear();
      mayLeaveGap = hasOneDeclined;
      hasOneDeclined = false;
    }
    List<NodeIdentity> left = all.stream().filter(each -> !failed.contains(each.name())).toList();
    NodeIdentity chosen =
        left.stream()
            .filter(each -> each.name().equals(follower))
            .findAny()
            .orElse(left.getFirst());
    follower = chosen.equals(all.getLast()) ? null : chosen.name();
    return chosen;
  }

  private void note(ArchivistRequest.Progress reply) {
    ArchiveState archive = workspace.state().archive();
    if (archive == null || !archive.history().equals(history)) {
      return;
    }
    // Markers follow commits, so a marker of a round that we have yet to commit is another's.
    // A catalog that may be old waits for an accepted loss, which begins a history itself.
    if (reply.takenRound() == archive.nextRound()
        && workspace.committed().unconfirmedSince() == 0) {
      LoggerFactory.getLogger(ArchiveKeeper.class)
          .warn("Beginning a new history, since {}", reply.error());
      ChangeArchive.newHistory(workspace.context()).ifPresent(workspace::change);
      return;
    }
    progress = reply;
    checkedStamp = Math.max(checkedStamp, reply.checkedStamp());
    if (isLater(reply.publishedMillis(), archive.head())) {
      publishedMillis = reply.publishedMillis();
      failed.clear();
      mayLeaveGap = false;
      hasOneDeclined = false;
      error = null;
    }
    if (reply.stance() == ArchivistRequest.Stance.WOULD_LEAVE_GAP && !hasOneDeclined) {
      // The folder can be reached now, so those that failed earlier get another turn.
      hasOneDeclined = true;
      failed.clear();
    }
    // A new archivist has no error until it has tried.
    error = reply.error() != null ? reply.error() : error;
  }

  /** Rounds are in order, whatever their times say. */
  private boolean isLater(long millis, ArchiveState.@Nullable Head head) {
    return head != null
        && millis != 0
        && millis != publishedMillis
        && publishedMillis != head.millis()
        && (millis == head.millis() || millis == head.previousMillis());
  }

  /** A clock that leaps ahead must not delete the archive, so a leap counts only after as long. */
  private long keptFromMillis(ArchiveState archive) {
    Duration keep = Duration.ofMillis(archive.keepMillis());
    long settled = TimeUnit.NANOSECONDS.toMillis(workspace.clock().time().deletableNanos(keep));
    return Math.min(settled, workspace.wallClockMillis()) - archive.keepMillis();
  }

  CompletableFuture<Done> commit(CoordinatorRequest.CommitRound request) {
    ArchiveState.Head round = request.round();
    ArchiveState archive = running(round.history());
    if (!round.equals(archive.head())) {
      if (round.round() != archive.nextRound()) {
        throw new TallowException(ErrorCode.UNAVAILABLE, "another archivist has made this round");
      }
      if (Math.max(heardStamp(), request.highestStamp()) > workspace.state().index()) {
        throw new TallowException(ErrorCode.INVALID_VALUE, STAMP_AHEAD);
      }
      workspace.change(new Change.ArchiveSet(archive.after(round)));
      if (request.ageMillis() != 0) {
        var _ = nanosOf(round.millis(), request.ageMillis());
      }
    }
    return workspace.answer(() -> Done.DONE);
  }

  CompletableFuture<CoordinatorRequest.Permit> raise(CoordinatorRequest.RaiseFloor request) {
    ArchiveState archive = running(request.ownHistory());
    ArchiveState.Floor floor = request.floor();
    boolean granted =
        workspace.ledger().unfinished().stream()
            .map(procedure ->
                procedure.step() instanceof Restore.Filling step ? step.job().point() : null)
            .noneMatch(point ->
                point != null
                    && point.history().equals(floor.history())
                    && point.base() < floor.round());
    if (granted && floor.round() > archive.floorOf(floor.history()).round()) {
      workspace.change(new Change.ArchiveSet(archive.with(floor)));
    }
    return workspace.answer(() -> new CoordinatorRequest.Permit(granted));
  }

  private ArchiveState running(String ownHistory) {
    ArchiveState archive = workspace.state().archive();
    if (archive == null || !archive.isRunning() || !archive.history().equals(ownHistory)) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the cluster no longer writes that history");
    }
    return archive;
  }

  private long heardStamp() {
    return workspace.term().environment().network().stamp().index();
  }

  /** There are no checkpoints meanwhile, but the archivist cannot tell why. */
  private @Nullable String causeOfError() {
    return heardStamp() > workspace.state().index() ? STAMP_AHEAD : error;
  }

  /** The moment of the latest round whose marker is written, or 0. */
  private long reachOf(ArchiveState archive) {
    ArchiveState.Head head = archive.head();
    return head == null
        ? 0
        : head.millis() == publishedMillis ? publishedMillis : head.previousMillis();
  }

  /** An age, so it grows whatever is away. Only an earlier leader's round is aged by its date. */
  private long lagMillis(ArchiveState archive) {
    ArchiveState.Head last = archive.head() != null ? archive.head() : archive.origin();
    long reach = reachOf(archive);
    long since = reach != 0 ? reach : last != null ? last.millis() : archive.startedAtMillis();
    long nanos = nanosOf(since, Math.max(0, workspace.wallClockMillis() - since));
    return TimeUnit.NANOSECONDS.toMillis(workspace.term().nanoTime() - nanos);
  }

  private long nanosOf(long millis, long ageIfNew) {
    long nanos =
        nanosByMillis.getOrDefault(
            millis, workspace.term().nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageIfNew));
    nanosByMillis.putLast(millis, nanos);
    if (nanosByMillis.size() > MOMENTS_KEPT) {
      nanosByMillis.pollFirstEntry();
    }
    return nanos;
  }

  Reports.@Nullable Archive report() {
    ArchiveState archive = workspace.state().archive();
    if (archive == null || !archive.isRunning()) {
      return null;
    }
    boolean isCurrent = archive.history().equals(history);
    ArchivistRequest.Progress latest = isCurrent ? progress : UNKNOWN;
    ArchiveState.Head head = archive.head();
    long to = reachOf(archive);
    long from = to == 0 ? 0 : archive.floorOf(archive.history()).millis();
    ArchiveState.Gap gap = head == null ? null : head.lastGap();
    return new Reports.Archive(
        archive.folder(),
        archive.history(),
        archive.keepMillis(),
        from,
        to,
        lagMillis(archive),
        latest.otherClaims(),
        latest.activity(),
        isCurrent ? causeOfError() : null,
        archive.handOver(),
        gap != null && gap.toMillis() > from ? gap : null);
  }
}
