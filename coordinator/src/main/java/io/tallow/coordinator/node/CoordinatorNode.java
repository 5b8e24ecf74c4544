package io.tallow.coordinator.node;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.archive.Archivist;
import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.health.LastHandOver;
import io.tallow.coordinator.health.LeaderHostWatch;
import io.tallow.coordinator.health.OpenConnections;
import io.tallow.coordinator.health.ProbeGaps;
import io.tallow.coordinator.leader.FaultySteps;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.leader.Relocation;
import io.tallow.coordinator.placement.ArbiterSite;
import io.tallow.coordinator.placement.FailureDomains;
import io.tallow.coordinator.replica.CatalogHistory;
import io.tallow.coordinator.replica.CatalogPages;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.time.HostClocks;
import io.tallow.model.version.Feature;
import io.tallow.wire.Address;
import io.tallow.wire.ArchivistRequest;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.Codec;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.Metric;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.node.Gathering;
import io.tallow.wire.node.Presence;
import io.tallow.wire.node.SyncTimer;
import io.tallow.wire.peers.ReleaseQuestion;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator. It always applies the log, and runs a {@link Leader} while it leads. */
public final class CoordinatorNode implements Replica, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);

  private static final Duration WARNING_LIMIT = Duration.ofSeconds(2);

  private final Environment environment;
  private final CoordinatorConfig config;
  private final Consensus consensus;
  private final Presence presence;
  private final SyncTimer syncTimer;
  private final LeaderHostWatch vigil;
  private final ProbeGaps probeGaps;
  private final OldCatalogGuard guard;
  private final HostClocks clocks;
  private final Relocation relocation;
  private final FullStop fullStop;
  private final Archivist archivist;
  private final Introductions introductions;
  private final LastHandOver lastHandOver = new LastHandOver();
  private final FaultySteps faultySteps = new FaultySteps();
  private Committed committed = new Committed();
  private CatalogPages pages;

  private @Nullable SpareState spare;

  private @Nullable Leader leader;
  private long term;

  /** Rises whenever it gives up leading, or waiting to. */
  private long offices;

  private CompletableFuture<Done> logArrived = CompletableFuture.completedFuture(Done.DONE);
  private @Nullable String followed;

  public CoordinatorNode(Environment environment, CoordinatorConfig config, Consensus consensus) {
    this.environment = environment;
    this.config = config;
    this.consensus = consensus;
    Loop loop = environment.loop();
    clocks = new HostClocks(loop);
    relocation = new Relocation(config);
    fullStop = new FullStop(loop);
    introductions = new Introductions(environment, consensus);
    pages = new CatalogPages(loop, committed.history());
    syncTimer = new SyncTimer(environment);
    probeGaps = new ProbeGaps(environment.loop(), config);
    vigil = new LeaderHostWatch(environment, config, () -> committed.cluster());
    guard =
        new OldCatalogGuard(
            environment,
            config.self().bootId(),
            config.coordinators().size() == 1,
            () -> committed.cluster(),
            consensus::era,
            this::warnPeers);
    var client = new CoordinatorClient(loop, environment.network(), config.coordinators());
    presence = new Presence(loop, client, this::state);
    archivist = new Archivist(environment, client, () -> committed, config.clusterId());
  }

  private CompletableFuture<?> warnPeers() {
    var warning =
        new CoordinatorRequest.FetchDuties(
            config.self().name(), List.of(), null, CatalogStamp.BEYOND_ALL, null);
    return CompletableFuture.allOf(
        consensus.members().stream()
            .flatMap(peer -> consensus.addressOf(peer.name()).stream())
            .filter(peer -> !peer.equals(config.self().address()))
            .map(peer -> environment.network().call(peer, warning, WARNING_LIMIT))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A leader that has just started may find a peer whose life is on record. */
  private void askWhetherPeersHaveRun() {
    for (Node peer : committed.cluster().nodes(Role.COORDINATOR)) {
      if (!peer.name().equals(config.self().name())) {
        askForLife(peer.identity().address(), peer.identity().bootId());
      }
    }
  }

  private void askForLife(Address peer, long bootId) {
    environment
        .network()
        .call(peer, new PeerRequest.Identify(), WARNING_LIMIT)
        .thenAccept(life -> {
          if (life.bootId() == bootId) {
            guard.groupHasRun();
          }
        });
  }

  private Probe.Reply state() {
    return new Probe.Reply(config.self().bootId(), 0, true, List.of())
        .withSyncMillis(syncTimer.usualMillis());
  }

  /**
   * Says, before the start, that the folder last ran in another place. The result completes once
   * the state is known to hold only addresses that were given in this one (S17).
   */
  public CompletableFuture<Done> takeForACopy() {
    return relocation.suspect();
  }

  /**
   * Says, before the start, that the folder has the cluster's id but none of its log. The node then
   * takes no requests until the log arrives, which the result tells. An empty peer takes the id
   * only from a node that takes requests, so the id cannot outlive the last copy of the log.
   */
  public CompletableFuture<Done> awaitLog() {
    logArrived = new CompletableFuture<>();
    return logArrived;
  }

  /** Says, before the start, how to learn that a node of an earlier release has called. */
  public void listenForOlderNodes(Supplier<Optional<String>> olderPeer) {
    fullStop.hearFrom(olderPeer);
  }

  /** Call it on the loop. */
  public void start() {
    logArrived.thenRun(() -> environment.network().serve(this::handle));
    guard.start();
    consensus.start(this);
    presence.register(config.self());

    syncTimer.setRunning(config.coordinators().size() > 1);
    new OpenConnections(environment, () -> committed.cluster().nodes()).start();
  }

  /** What this coordinator has applied, for metrics and checks. Read it on the loop. */
  public Committed committed() {
    return committed;
  }

  /** Completes if this coordinator finds that it must not go on. */
  public CompletableFuture<IOException> failure() {
    return guard.failure().applyToEither(fullStop.failure(), cause -> cause);
  }

  public boolean isLeader() {
    return leader != null;
  }

  /** Whether this coordinator is part of a group that has a leader. */
  public boolean isReady() {
    return leader != null || followed != null;
  }

  /** Only the leader reports on the cluster, so that sums over coordinators are right. */
  public List<Metric> metrics() {
    List<Metric> metrics = new ArrayList<>(leader == null ? List.of() : leader.metrics());
    metrics.add(Metric.of("tallow_is_leader", "1 on the leader", leader == null ? 0 : 1));
    metrics.add(
        Metric.of("tallow_led_term", "The latest term that this process has led", (double) term));
    return metrics;
  }

  @Override
  public Witnesses witnesses() {
    return new Witnesses(
        committed.cluster().nodes(Role.DISK).stream()
            .filter(disk -> !disk.draining())
            .map(Node::identity)
            .toList(),
        committed.cluster().nodes(Role.COORDINATOR).stream()
            .map(node -> node.identity().host())
            .collect(Collectors.toSet()));
  }

  @Override
  public boolean mayAddArbiter() {
    return ArbiterSite.isWellPlaced(new FailureDomains(committed.cluster(), config.copies()));
  }

  @Override
  public void apply(byte[] bytes) {
    logArrived.complete(Done.DONE);
    Leader current = leader;
    // The leader's two copies of the state thus share their schemas.
    Entry own = current == null ? null : current.proposed(bytes);
    Entry entry = own != null ? own : Codec.decode(bytes, Entry.class);
    boolean isApplied = archivist.apply(entry, bytes, current == null ? _ -> {} : current::touched);
    raiseStamp();
    if (current == null) {
      if (spare != null) {
        spare.apply(entry);
      }
    } else if (isApplied && !current.applied(entry)) {
      // A proposal of an earlier term got in first, so the working state is out of date.
      lead(term);
    }
    committed.requireSpokenBy(config.versions());
    guard.applied();
  }

  /** Nothing may be sent between the commit and this (S25). */
  private void raiseStamp() {
    if (Feature.STAMPS.isOn(committed.cluster().version())) {
      environment.network().stamp().hear(committed.cluster().index());
    }
  }

  @Override
  public void lead(long newTerm) {
    resign();
    term = newTerm;
    logArrived.complete(Done.DONE);
    if (FullStop.isNeededBy(committed.cluster(), config.versions())) {
      long office = offices;
      fullStop.await(() -> {
        if (office == offices) {
          takeOffice();
        }
      });
    } else {
      takeOffice();
    }
  }

  private void takeOffice() {
    guard.leading(committed.unconfirmedSince());
    if (guard.unconfirmedSince() != 0
        && committed.unconfirmedSince() == 0
        && !relocation.mayBeACopy(committed.cluster())) {
      askWhetherPeersHaveRun();
    }
    LOG.info(
        "leading term {} with {} unfinished procedures",
        term,
        committed.ledger().unfinished().size());
    Committed copy =
        spare != null && spare.isReady() ? spare.state() : new Committed(committed.snapshot());
    spare = null;
    Leader elected =
        new Leader(
            environment,
            config,
            consensus,
            term,
            committed,
            copy,
            guard::unconfirmedSince,
            clocks,
            lastHandOver,
            faultySteps,
            this::restart);
    leader = elected;
    elected.start(
        vigil.handOver(), probeGaps.unwatched(), relocation, guard.confirmed(), guard.acceptance());
  }

  @Override
  public void follow(@Nullable String name) {
    resign();
    followed = name;
    if (name != null && spare == null) {
      spare = new SpareState(environment.loop(), committed.snapshot());
    }
  }

  @Override
  public Supplier<byte[]> snapshot() {
    return committed.snapshot()::encode;
  }

  @Override
  public void restore(byte[] snapshot) {
    logArrived.complete(Done.DONE);
    resign();
    Committed.Snapshot decoded = Committed.Snapshot.decode(snapshot);
    spare = new SpareState(environment.loop(), decoded);
    committed = new Committed(decoded);
    archivist.skippedEntries();
    raiseStamp();
    pages = new CatalogPages(environment.loop(), committed.history());
    committed.requireSpokenBy(config.versions());
    guard.applied();
  }

  @Override
  public void close() {
    environment.loop().execute(this::resign);
    consensus.close();
  }

  private void restart() {
    if (leader != null && leader.hasStopped()) {
      lead(term);
    }
  }

  private void resign() {
    offices++;
    if (leader != null) {
      Leader former = leader;
      leader = null;
      former.stop();
    }
  }

  private CompletableFuture<?> handle(Request<?> request) {
    if (request instanceof Probe probe) {
      probeGaps.probed();
      relocation.probed(probe, committed.cluster());
      if (leader == null) {
        vigil.heard(probe);
        clocks.follow(probe.wallNanos());
      }
      return presence.answer(probe);
    }

    if (request instanceof ArchivistRequest<?> work) {
      return archivist.handle(work);
    }
    if (request instanceof PeerRequest.Identify) {
      return presence.identify();
    }
    if (request instanceof CoordinatorRequest.Gathered gathered) {
      return Gathering.answerAll(gathered, this::handle);
    }
    if (request instanceof CoordinatorRequest.FetchDuties fetch
        && CatalogStamp.BEYOND_ALL.equals(fetch.stamp())) {
      guard.foundOutdated();
      return CompletableFuture.failedFuture(Leader.notLeader());
    }
    relocation.heard(request);
    if (leader != null && request instanceof CoordinatorRequest<?> forLeader) {
      Leader current = leader;
      if (request instanceof CoordinatorRequest.FetchDuties disk) {
        current.hearBeforeSalvage(disk);
      }
      return guard.pass(forLeader, () -> current.handle(forLeader));
    }
    if (request instanceof CoordinatorRequest.FetchCatalog fetch) {
      fetch.requireSpeaks(committed.cluster().version());
      CompletableFuture<CatalogDelta> later = pages.laterPage(fetch);
      if (later != null || mayServeAsFollower(fetch)) {
        return later != null ? later : pages.firstPage(fetch);
      }
    }
    return introductions.pass(request, committed.cluster(), followed);
  }

  /**
   * A gateway comes to a follower when it is referred there, or cannot reach the leader. Any news
   * is then better than none, since regions check every request (S5). Without news it is sent on,
   * to keep trying the leader. A copy's routes would lead to the original's nodes (S17).
   */
  private boolean mayServeAsFollower(CoordinatorRequest.FetchCatalog fetch) {
    CatalogHistory history = committed.history();
    // Only the leader knows whether a follower is current enough for a gateway to start from.
    return !fetch.linearizable()
        && !ReleaseQuestion.mayStartTooOldGateway(fetch)
        && fetch.sinceIndex() < history.latest()
        && fetch.referredAt() <= committed.cluster().index()
        && (history.reaches(fetch.sinceIndex()) || followed == null || fetch.referredAt() > 0)
        && !relocation.mayBeACopy(committed.cluster())
        && !guard.isSalvageDue();
  }
}
