package io.tallow.coordinator.node;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.leader.Acceptance;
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
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops coordinators whose catalog lacks committed changes. Peers normally prevent that (S15), but
 * a lone coordinator has none, and all of a group may have been given older or empty folders. Disk
 * nodes have heard of the later changes, and would delete what they hold of them.
 */
final class OldCatalogGuard {
  /** Each start commits a little, and would in the end pass for current. So the finding is kept. */
  static final String OUTDATED = "outdated";

  /** Every running disk node calls within this time. */
  private static final Duration SECOND_OPINION = Duration.ofSeconds(3);

  private enum Standing {
    UNREAD,
    UNPROVEN,
    OUTDATED
  }

  private record Folder(boolean isOutdated, List<String> goneDisks) {}

  private final Environment environment;
  private final long bootId;
  private final boolean alone;
  private final Supplier<CompletableFuture<?>> warnPeers;
  private final Supplier<ClusterState> committed;
  private final LongSupplier era;
  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private Standing standing = Standing.UNREAD;
  private long indexAtStart = -1;
  private long unconfirmedSince;
  private CompletableFuture<Done> confirmed = CompletableFuture.completedFuture(Done.DONE);
  private final Set<String> confirmingHosts = new HashSet<>();
  private boolean awaitsDisk;
  private boolean awaitsSalvage;
  private boolean hasEndedAcceptance;
  private final Set<String> goneDisks = new HashSet<>();

  OldCatalogGuard(
      Environment environment,
      long bootId,
      boolean alone,
      Supplier<ClusterState> committed,
      LongSupplier era,
      Supplier<CompletableFuture<?>> warnPeers) {
    this.alone = alone;
    this.warnPeers = warnPeers;
    this.environment = environment;
    this.bootId = bootId;
    this.committed = committed;
    this.era = era;
  }

  void start() {
    environment
        .loop()
        .offload(this::readFolder)
        .whenComplete((read, unreadable) -> {
          if (unreadable != null) {
            failure.complete(new IOException("cannot read the coordinator's folder", unreadable));
            return;
          }
          goneDisks.addAll(read.goneDisks());
          if (read.isOutdated()) {
            standing = Standing.OUTDATED;
            failure.complete(refusal());
          } else if (standing == Standing.UNREAD) {
            standing = Standing.UNPROVEN;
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
    awaitsSalvage = isSalvageDue();
    awaitsDisk =
        awaitsSalvage || inherited != 0 || !(isOnRecord || state.nodes(Role.DISK).isEmpty());
    confirmingHosts.clear();
    unconfirmedSince = awaitsDisk && !awaitsSalvage ? indexAtStart : 0;
    confirmed = new CompletableFuture<>();
    if (!awaitsDisk) {
      confirmed.complete(Done.DONE);
    }
  }

  /** Completes once this leader's catalog is known to be current, or has been salvaged. */
  CompletableFuture<?> confirmed() {
    return confirmed;
  }

  /** Whether an operator has accepted a loss, and the catalog has yet to be fitted to the disks. */
  boolean isSalvageDue() {
    return era.getAsLong() != 0 && era.getAsLong() != committed.get().era();
  }

  @Nullable Acceptance acceptance() {
    return isSalvageDue()
        ? new Acceptance(
            era.getAsLong(), goneDisks, reason -> failure.complete(new IOException(reason)))
        : null;
  }

  /** Call it after each entry and snapshot. */
  void applied() {
    if (era.getAsLong() == 0 || isSalvageDue()) {
      return;
    }
    if (awaitsSalvage) {
      awaitsSalvage = false;
      awaitsDisk = false;
      indexAtStart = committed.get().index();
      confirmed.complete(Done.DONE);
    }
    if (!hasEndedAcceptance) {
      // After a failure the files only name this era again, so the next start may remove them.
      hasEndedAcceptance = true;
      var _ = environment.loop().offload(this::removeAcceptance);
    }
  }

  /** A peer still runs that a confirmed leader has recorded, so no disk node need be awaited. */
  void groupHasRun() {
    if (!alone && !awaitsSalvage) {
      awaitsDisk = false;
      unconfirmedSince = 0;
      confirmed.complete(Done.DONE);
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
   */
  CompletableFuture<?> pass(CoordinatorRequest<?> request, Supplier<CompletableFuture<?>> leader) {
    if (request instanceof FetchDuties fetch
        && standing == Standing.UNPROVEN
        && !awaitsSalvage
        && knowsMore(fetch)) {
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
          case FetchDuties _ -> standing == Standing.UNREAD || awaitsSalvage;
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
    if (request instanceof AdminRequest.ListRegions && awaitsSalvage) {
      return leader.get().thenApply(listing -> beforeSalvage((Reports.Regions) listing));
    }
    if (!(request instanceof FetchDuties disk)) {
      return leader.get();
    }
    // The duties leave after a new entry, so no stamp goes out while the log is in doubt.
    unconfirmedSince = 0;
    awaitsDisk = false;
    confirmBy(disk.disk());
    var stamp = new CatalogStamp(bootId, committed.get().index());
    return leader.get().thenApply(duties -> ((DiskDuties) duties).stamped(stamp));
  }

  /** One disk may have gone back with the coordinator, as when a host's snapshot is restored. */
  private void confirmBy(String disk) {
    if (confirmed.isDone()) {
      return;
    }
    ClusterState state = committed.get();
    CompletableFuture<Done> ofThisTerm = confirmed;
    if (confirmingHosts.isEmpty()) {
      environment.loop().schedule(SECOND_OPINION, () -> ofThisTerm.complete(Done.DONE));
    }
    NodeIdentity known = state.findIdentity(disk);
    confirmingHosts.add(known == null ? "" : known.host());
    long hosts =
        state.nodes(Role.DISK).stream().map(node -> node.identity().host()).distinct().count();
    if (confirmingHosts.stream().filter(host -> !host.isEmpty()).count() >= Math.min(2, hosts)) {
      confirmed.complete(Done.DONE);
    }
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

  private boolean knowsMore(FetchDuties disk) {
    return LostHistory.isShownBy(disk, bootId, indexAtStart, committed.get().nextId());
  }

  private Folder readFolder() throws IOException {
    List<String> names = environment.volume().list("");
    String gone = "";
    if (names.contains(Consensus.ACCEPT_LOSS)) {
      try (Volume.File file = environment.volume().open(Consensus.ACCEPT_LOSS)) {
        var text = ByteBuffer.allocate(Math.toIntExact(file.size()));
        file.read(0, text);
        gone = new String(text.array(), StandardCharsets.UTF_8);
      }
    }
    return new Folder(names.contains(OUTDATED), List.of(gone.split("[\\s,]+")));
  }

  private Done removeAcceptance() throws IOException {
    for (String name : List.of(Consensus.ACCEPT_LOSS, Consensus.ERA_BEGUN)) {
      environment.volume().delete(name);
      environment.volume().syncFolder("");
    }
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
                .formatted(OUTDATED, Consensus.ACCEPT_LOSS));
  }
}
