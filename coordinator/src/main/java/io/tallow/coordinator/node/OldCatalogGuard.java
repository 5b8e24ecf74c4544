package io.tallow.coordinator.node;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.leader.LostHistory;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.Done;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Environment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stops coordinators whose catalog lacks committed changes. Peers normally prevent that (S15), but
 * a lone coordinator has none, and all of a group may have been given older or empty folders. Disk
 * nodes have heard of the later changes, and would delete what they hold of them.
 */
final class OldCatalogGuard {
  /** Each start commits a little, and would in the end pass for current. So the finding is kept. */
  static final String OUTDATED = "outdated";

  static final String ACCEPTED = Consensus.ACCEPT_LOSS;

  private enum Standing {
    UNREAD,
    UNPROVEN,
    ACCEPTED,
    OUTDATED
  }

  private final Environment environment;
  private final long bootId;
  private final boolean alone;
  private final Supplier<CompletableFuture<?>> warnPeers;
  private final Supplier<ClusterState> committed;
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private Standing standing = Standing.UNREAD;
  private long indexAtStart = -1;
  private long unconfirmedSince;
  private boolean awaitsDisk;

  OldCatalogGuard(
      Environment environment,
      long bootId,
      boolean alone,
      Supplier<ClusterState> committed,
      Supplier<CompletableFuture<?>> warnPeers) {
    this.alone = alone;
    this.warnPeers = warnPeers;
    this.environment = environment;
    this.bootId = bootId;
    this.committed = committed;
  }

  void start() {
    environment
        .loop()
        .offload(this::readStanding)
        .whenComplete((read, unreadable) -> {
          if (unreadable != null) {
            failure.complete(new IOException("cannot read the coordinator's folder", unreadable));
            return;
          }
          standing = standing == Standing.OUTDATED ? standing : read;
          if (read == Standing.OUTDATED) {
            failure.complete(refusal());
          }
        });
  }

  CompletableFuture<IOException> failure() {
    return failure;
  }

  /**
   * Call it when the whole log is applied, and before any change is made.
   *
   * @param inherited what the last leader left as {@link #unconfirmedSince}. What it committed
   *     after that must not make up for lost changes.
   */
  void leading(long inherited) {
    ClusterState state = committed.get();
    if (inherited != 0) {
      indexAtStart = inherited;
    } else if (indexAtStart < 0 || !alone) {
      indexAtStart = state.index();
    }
    // An older copy of the log cannot have a life on record that still runs.
    boolean isOnRecord =
        state.nodes(Role.COORDINATOR).stream().anyMatch(node -> node.identity().bootId() == bootId);
    awaitsDisk = inherited != 0 || !(isOnRecord || state.nodes(Role.DISK).isEmpty());
    unconfirmedSince = awaitsDisk ? indexAtStart : 0;
    if (standing == Standing.ACCEPTED && !alone && isOnRecord && inherited == 0) {
      // A peer has led since this start, and has made the skip.
      standing = Standing.UNPROVEN;
    }
  }

  /** A peer still runs that a confirmed leader has recorded, so no disk node need be awaited. */
  void groupHasRun() {
    if (!alone) {
      awaitsDisk = false;
      unconfirmedSince = 0;
    }
  }

  /** The index that a disk node has yet to confirm as the latest, or 0. */
  long unconfirmedSince() {
    return unconfirmedSince;
  }

  /** Stops this coordinator for good. Its peers must stop too, or the next leader might pass. */
  void foundOutdated() {
    if (standing != Standing.OUTDATED) {
      standing = Standing.OUTDATED;
      CompletableFuture.allOf(environment.loop().offload(this::noteOutdated), warnPeers.get())
          .whenComplete((_, _) -> failure.complete(refusal()));
    }
  }

  /**
   * Lets the leader answer once a disk node has confirmed the folder. Until then, what it promised
   * could be undone by the latest folder, and what it told could destroy newer data.
   *
   * @param skip hears each disk node first, if the operator has accepted a loss, and may hold it
   *     back. It is given a way to name the disk nodes that bar the acceptance.
   */
  CompletableFuture<?> pass(
      CoordinatorRequest<?> request,
      Supplier<CompletableFuture<?>> leader,
      BiPredicate<FetchDuties, Consumer<List<String>>> skip) {
    if (request instanceof FetchDuties fetch && standing == Standing.UNPROVEN && knowsMore(fetch)) {
      if (!alone) {
        // A deposed leader lacks changes too. Only one that can still answer is outdated.
        return leader
            .get()
            .thenCompose(_ -> {
              foundOutdated();
              return CompletableFuture.failedFuture(Leader.notLeader());
            });
      }
      foundOutdated();
    }
    boolean held =
        switch (request) {
          case FetchDuties _ -> standing == Standing.UNREAD;
          // A salvage must find the storage nodes' releases as the older folder has them.
          case CoordinatorRequest.Register r -> awaitsDisk && r.node().role() == Role.STORAGE;
          // An operator must be able to see which disk nodes it waits for.
          case CoordinatorRequest.Busy _,
              AdminRequest.ListNodes _,
              AdminRequest.ListRegions _,
              AdminRequest.ListProcedures _ ->
              false;
          case AdminRequest.RaiseVersion(int to) -> awaitsDisk && to != 0;
          // These start nothing, and a group has to be steered while all its disks are away.
          case AdminRequest.AwaitProcedure _,
              AdminRequest.SuspendProcedure _,
              AdminRequest.HoldStep _ ->
              awaitsDisk && alone;
          default -> awaitsDisk;
        };
    if (held || standing == Standing.OUTDATED) {
      return CompletableFuture.failedFuture(unconfirmed());
    }
    if (request instanceof AdminRequest.ListRegions
        && awaitsDisk
        && standing != Standing.UNPROVEN) {
      return leader.get().thenApply(listing -> beforeSalvage((Reports.Regions) listing));
    }
    if (!(request instanceof FetchDuties disk)) {
      return leader.get();
    }
    if (standing != Standing.ACCEPTED) {
      awaitsDisk = false;
    } else if ((alone || awaitsDisk || knowsMore(disk))
        && !skip.test(disk, this::refuseAcceptance)) {
      awaitsDisk = true;
      return CompletableFuture.failedFuture(Leader.notLeader());
    }
    // The duties leave after a new entry, so no stamp goes out while the log is in doubt.
    unconfirmedSince = 0;
    var stamp = new CatalogStamp(bootId, committed.get().index());
    return leader
        .get()
        .thenCompose(duties ->
            endAcceptance()
                .thenApply(_ -> {
                  awaitsDisk = false;
                  return ((DiskDuties) duties).stamped(stamp);
                }));
  }

  /**
   * The older catalog calls regions open that no owner serves, and an operator must not take the
   * cluster for running. A listing without regions cannot show that.
   */
  private static Reports.Regions beforeSalvage(Reports.Regions listing) {
    if (listing.counted().isEmpty()) {
      throw unconfirmed();
    }
    return listing.withNoneOpen();
  }

  private static TallowException unconfirmed() {
    return new TallowException(
        ErrorCode.NOT_LEADER,
        "no disk node has confirmed that the coordinator's folder is current");
  }

  /** An acceptance lasts until the skip has committed, and ends before any disk node serves. */
  private CompletableFuture<?> endAcceptance() {
    if (standing != Standing.ACCEPTED) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    indexAtStart = committed.get().index();
    return environment
        .loop()
        .offload(this::removeAcceptance)
        .thenRun(() -> standing = standing == Standing.ACCEPTED ? Standing.UNPROVEN : standing);
  }

  private void refuseAcceptance(List<String> unfenced) {
    failure.complete(
        new IOException(
            "the loss is not accepted, since these disk nodes have not been restarted from this release, and may take writes that would be lost: %s. Stop all coordinators and disk nodes, see that each coordinator's folder has the file \"%s\", and start them again"
                .formatted(String.join(", ", unfenced), ACCEPTED)));
  }

  private boolean knowsMore(FetchDuties disk) {
    return LostHistory.isShownBy(disk, bootId, indexAtStart, committed.get().nextId());
  }

  private Standing readStanding() throws IOException {
    List<String> names = environment.volume().list("");
    if (names.contains(OUTDATED)) {
      return Standing.OUTDATED;
    }
    if (!names.contains(ACCEPTED)) {
      return Standing.UNPROVEN;
    }
    if (!alone) {
      // It may never lead, and must not keep the acceptance for some later loss.
      removeAcceptance();
    }
    return Standing.ACCEPTED;
  }

  private Done removeAcceptance() throws IOException {
    environment.volume().delete(ACCEPTED);
    environment.volume().syncFolder("");
    return Done.DONE;
  }

  private Done noteOutdated() throws IOException {
    environment.volume().create(OUTDATED).close();
    environment.volume().syncFolder("");
    return Done.DONE;
  }

  private IOException refusal() {
    return new IOException(
        "this coordinator's folder is older than what the disk nodes hold; put the latest one back"
            + (alone ? ". " : ", for all coordinators before you start any. ")
            + "To go on and lose all that is newer, stop every disk node, rename this folder's file"
            + " \"%s\" to \"%s\", and start all nodes from this release"
                .formatted(OUTDATED, ACCEPTED));
  }
}
