package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.ArchiveCalls;
import io.tallow.coordinator.procedures.Restore;
import io.tallow.coordinator.state.Change;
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
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part in the archive (S27). It changes the catalog every second, so that each second
 * has a checkpoint, keeps an archivist at work, and commits its rounds and floors.
 */
final class ArchiveKeeper {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int MOST_STRIKES = 3;
  private static final String STAMP_AHEAD =
      "a node has heard from a copy of this cluster that is further on, so a round could miss"
          + " rows; keep the copy apart, stop all nodes at once, and start them";
  private static final ArchivistRequest.Progress UNKNOWN =
      new ArchivistRequest.Progress(
          0, 0, List.of(), "starting", null, ArchivistRequest.Stance.GOES_ON);

  private final Workspace workspace;
  private boolean isAwake;
  private String history = "";
  private ArchivistRequest.Progress progress = UNKNOWN;
  private long publishedMillis;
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
    workspace.context().takeArchivedTimeFrom(() -> publishedMillis);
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
    }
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
    progress = reply;
    if (reply.publishedMillis() > publishedMillis) {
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

  /** Once rounds are refused, the pins go, and the next archivist first fails for want of logs. */
  private @Nullable String causeOfError() {
    return error != null && heardStamp() > workspace.state().index() ? STAMP_AHEAD : error;
  }

  /** The lag is an age by the leader's own clock, so it grows whatever is away. */
  Reports.@Nullable Archive report() {
    ArchiveState archive = workspace.state().archive();
    if (archive == null || !archive.isRunning()) {
      return null;
    }
    boolean isCurrent = archive.history().equals(history);
    ArchivistRequest.Progress latest = isCurrent ? progress : UNKNOWN;
    ArchiveState.Head head = archive.head();
    long to = head == null ? 0 : Math.max(head.previousMillis(), isCurrent ? publishedMillis : 0);
    ArchiveState.Head last = head != null ? head : archive.origin();
    long since = to != 0 ? to : last != null ? last.millis() : archive.startedAtMillis();
    return new Reports.Archive(
        archive.folder(),
        archive.history(),
        archive.keepMillis(),
        to == 0 ? 0 : archive.floorOf(archive.history()).millis(),
        to,
        Math.max(0, workspace.wallClockMillis() - since),
        latest.otherClaims(),
        latest.activity(),
        isCurrent ? causeOfError() : null,
        archive.handOver());
  }
}
