package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.disks.Withdrawals;
import io.tallow.coordinator.procedures.CorrectRows;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Contents;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Segment;
import io.tallow.wire.TableRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers what storage nodes ask about their logs, manifests and schemas. */
final class StorageRequests {
  private final Workspace workspace;
  private final ClusterState state;
  private final FatalRewrites fatal;

  StorageRequests(Workspace workspace, FatalRewrites fatal) {
    this.fatal = fatal;
    this.workspace = workspace;
    state = workspace.state();
  }

  CompletableFuture<CoordinatorRequest.Rolled> roll(CoordinatorRequest.RollSegment request) {
    Segment withdrawn = request.withdrawn();
    if (withdrawn == null || !isNew(request.next())) {
      return open(request);
    }
    Term term = workspace.term();
    CompletableFuture<Boolean> noted = workspace.promise();
    Withdrawals.note(
            term.environment().network(), withdrawn, state.readdressed(request.next()).replicas())
        .thenAccept(isNoted -> term.soon(() -> noted.complete(isNoted)));
    return noted.thenCompose(isNoted -> {
      if (!isNoted) {
        throw new TallowException(ErrorCode.UNAVAILABLE, "no disk node could note a withdrawal");
      }
      return open(request);
    });
  }

  /** A revoked lease can open no further segment, so fencing its last one is enough (S11). */
  private boolean isNew(Segment next) {
    Lease lease = state.leases().findLive(next.lease());
    Segment last = lease == null ? null : lease.lastSegment();
    return lease != null && (last == null || last.id() < next.id());
  }

  private CompletableFuture<CoordinatorRequest.Rolled> open(
      CoordinatorRequest.RollSegment request) {
    Segment next = request.next();
    Lease lease = state.leases().findLive(next.lease());
    if (lease != null && isNew(next)) {
      for (Segment segment : request.segments()) {
        workspace.change(new Change.SegmentOpened(state.readdressed(segment)));
      }
      workspace.mayBeUsable(lease.node().name());
    }
    return workspace.answer(() -> new CoordinatorRequest.Rolled(lease != null));
  }

  /**
   * Compares and sets: the owner, the last manifest and the placement must all be as named (S14).
   */
  CompletableFuture<CoordinatorRequest.Committed> commitManifest(
      CoordinatorRequest.CommitManifest request) {
    Region region = state.regions().find(request.regionId());
    if (region == null) {
      return workspace.answer(() -> new CoordinatorRequest.Committed(false, null, false));
    }
    Contents contents = region.contents();
    boolean repeated = request.manifest().equals(contents.manifest());
    // A successor may already have opened from the manifest that the order to release named (S8).
    boolean follows =
        !region.tenure().isPromised()
            && region.lease() == request.lease()
            && region.epoch() == request.epoch()
            && state.leases().findLive(request.lease()) != null
            && Objects.equals(contents.manifest(), request.previous());
    boolean valid = follows && contents.placementVersion() == request.placementVersion();
    // Neither a manifest nor a placement ever comes back.
    boolean neverAccepted = follows && contents.placementVersion() > request.placementVersion();
    if (valid && !repeated) {
      fatal.committed(new FatalRewrites.Work(region.id(), request.flushedBefore() != null));
      change(
          new Change.ManifestCommitted(region.id(), request.manifest(), request.flushedBefore()),
          request.unhurried());
    }
    Placement placement = state.presentPlacement(region);
    return answer(
        new CoordinatorRequest.Committed(valid || repeated, placement, neverAccepted),
        request.unhurried());
  }

  private void change(Change change, boolean unhurried) {
    if (unhurried) {
      workspace.changeAtLeisure(change);
    } else {
      workspace.change(change);
    }
  }

  private <R> CompletableFuture<R> answer(R reply, boolean unhurried) {
    return unhurried ? workspace.answerAtLeisure(() -> reply) : workspace.answer(() -> reply);
  }

  /** The try is on record before it begins, so that the next leader can count its loss. */
  CompletableFuture<CoordinatorRequest.Permit> beginRewrite(
      CoordinatorRequest.BeginRewrite request) {
    Region region = state.regions().find(request.regionId());
    var work = new FatalRewrites.Work(request.regionId(), request.isFlush());
    Consumer<Change> record = tried -> change(tried, request.unhurried());
    boolean isLive = region != null && state.leases().findLive(request.lease()) != null;
    if (isLive && request.isTakenBack()) {
      fatal.outlived(request.lease(), work, record);
    }
    boolean granted =
        isLive && !request.isTakenBack() && fatal.mayBegin(request.lease(), work, record);

    return answer(new CoordinatorRequest.Permit(granted), request.unhurried());
  }

  CompletableFuture<CoordinatorRequest.Permit> discardStage(
      CoordinatorRequest.DiscardStage request) {
    Database database = state.catalog().findDatabase(request.databaseId());
    Long id = request.correctionId();
    boolean isAbandoned =
        database != null
            && workspace.ledger().unfinished().stream()
                .noneMatch(each ->
                    id == null
                        ? database.name().equals(each.tenant())
                        : CorrectRows.mayPublish(each.step(), id));
    return workspace.answer(() -> new CoordinatorRequest.Permit(isAbandoned));
  }

  CompletableFuture<Done> noteMissedCopies(CoordinatorRequest.NoteMissedCopies request) {
    if (request.holdUp()) {
      request.disks().forEach(workspace.fitness()::heldUpAnObject);
    }
    workspace.change(new Change.CopiesMissed(request.disks()));
    return workspace.answer(() -> Done.DONE);
  }

  CompletableFuture<Done> trim(CoordinatorRequest.TrimLog request) {
    Lease lease = state.leases().findLive(request.lease());
    if (lease != null && lease.flushedBefore() < request.beforeEntry()) {
      workspace.changeAtLeisure(new Change.LogFlushed(lease.id(), request.beforeEntry()));
    }
    return workspace.answerAtLeisure(() -> Done.DONE);
  }

  CompletableFuture<CoordinatorRequest.Versions> checkVersions(
      List<CoordinatorRequest.TableVersion> known) {
    Catalog catalog = workspace.committed().cluster().catalog();
    return workspace.answer(() -> {
      List<Long> unchanged = new ArrayList<>();
      List<TableSchema> changed = new ArrayList<>();
      List<TableRevision> revised = new ArrayList<>();
      for (CoordinatorRequest.TableVersion asked : known) {
        Table table = catalog.findTable(asked.tableId());
        // No version of a held table is current until its rows are stored (S19).
        if (table == null || table.dropped() != null || table.mark() == RegionSpec.Mark.HELD) {
          continue;
        }
        TableRevision last = catalog.lastRevision(table.id());
        if (table.schema().version() == asked.version()) {
          unchanged.add(asked.tableId());
        } else if (last != null && last.baseVersion() == asked.version()) {
          revised.add(last);
        } else {
          changed.add(table.schema());
        }
      }
      return new CoordinatorRequest.Versions(
          unchanged, changed, revised.isEmpty() ? null : revised, null);
    });
  }
}
