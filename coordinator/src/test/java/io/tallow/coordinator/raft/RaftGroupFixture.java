package io.tallow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Replica;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Role;
import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.netty.FreePorts;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real Ratis members with real files and sockets, whose state is a list of words. */
final class RaftGroupFixture implements AutoCloseable {
  final List<Node> nodes = new ArrayList<>();
  final List<Witness> witnesses = new CopyOnWriteArrayList<>();
  private volatile Map<Integer, String> sequence;
  volatile boolean arbiterIsApart = true;
  final FaultyLinks links = new FaultyLinks();
  private final Function<String, Path> folders;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  RaftGroupFixture(Path folder, int size, int snapshotEntries) throws IOException {
    this(folder, size, snapshotEntries, Duration.ofHours(1));
  }

  RaftGroupFixture(Path folder, int size, int snapshotEntries, Duration leaveOutAfter)
      throws IOException {
    this(folder::resolve, size, snapshotEntries, leaveOutAfter);
  }

  /** Gives each member a node's folder around that of its log, as a server does. */
  static RaftGroupFixture inNodesFolders(Path top, int snapshotEntries) throws IOException {
    for (String name : List.of("c0", "c1", "c2", RaftConfig.ARBITER)) {
      Files.createDirectories(top.resolve(name));
    }
    return new RaftGroupFixture(
        name -> top.resolve(name).resolve(name), 3, snapshotEntries, Duration.ofHours(1));
  }

  private RaftGroupFixture(
      Function<String, Path> folders, int size, int snapshotEntries, Duration leaveOutAfter)
      throws IOException {
    this.folders = folders;
    List<Peer> peers =
        IntStream.range(0, size).mapToObj(i -> new Peer("c" + i, FreePorts.next())).toList();
    for (Peer peer : peers) {
      var config =
          new RaftConfig(
              peer.name(), peers, folders.apply(peer.name()), snapshotEntries, leaveOutAfter);
      nodes.add(new Node(config, peer));
      nodes.getLast().start();
    }
  }

  /** Starts the arbiter, which the leader then adds. It is the last of the nodes. */
  Node addArbiter() throws IOException {
    RaftConfig first = nodes.getFirst().config;
    var peer = new Peer(RaftConfig.ARBITER, FreePorts.next());
    nodes.add(
        new Node(
            RaftConfig.ofArbiter(
                peer.address(),
                first.members(),
                folders.apply(peer.name()),
                first.snapshotEntries()),
            peer));
    nodes.getLast().start();
    return nodes.getLast();
  }

  /** Starts stand-ins for disk nodes, each on another host. The first three hosts have members. */
  void addWitnesses(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      witnesses.add(new Witness("disk" + i));
    }
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  Optional<Node> leaderNow() {
    return nodes.stream().filter(node -> node.leading).findFirst();
  }

  /** Waits until every running member is admitted, and returns the leader. */
  Node settle() throws InterruptedException {
    while (true) {
      assertThat(failures).isEmpty();
      Optional<Node> leader = leaderNow().filter(Node::seesAllCaughtUp);
      if (leader.isPresent()) {
        return leader.get();
      }
      Thread.sleep(10);
    }
  }

  /** From now on, it is a failure if two members apply different words at one position. */
  void requireOneSequence() {
    sequence = new ConcurrentHashMap<>();
  }

  List<Throwable> failures() {
    return List.copyOf(failures);
  }

  /** Returns whether a member has asked to be stopped since the last call. */
  boolean takeFailure() {
    return failures.removeIf(_ -> true);
  }

  List<Node> followersOf(Node leader) {
    return nodes.stream().filter(node -> !node.equals(leader)).toList();
  }

  /** Commits words one at a time, through whichever member leads, and returns them. */
  List<String> commit(String prefix, int count) throws InterruptedException {
    List<String> words = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    for (String word : words) {
      await(() -> leaderNow().map(leader -> leader.tryCommit(word)).orElse(false));
    }
    return words;
  }

  void stopAll() {
    nodes.stream()
        .map(node -> CompletableFuture.runAsync(node::stop, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    stopAll();
    witnesses.forEach(Witness::stop);
    assertThat(failures).isEmpty();
  }

  private static NettyNetwork listen(NettyLoop loop, Address address) throws IOException {
    var transport = new Transport(Optional.empty());
    transport.join("test");
    NettyNetwork network = transport.network(loop, address);
    network.listen(address.host());
    return network;
  }

  static final class Witness {
    final Set<Long> voided = ConcurrentHashMap.newKeySet();
    private final NodeIdentity identity;
    private final NettyLoop loop;

    Witness(String name) throws IOException {
      identity = new NodeIdentity(name, Role.DISK, name, FreePorts.next(), 1);
      loop = new NettyLoop(name);
      NettyNetwork network = listen(loop, identity.address());
      loop.execute(() ->
          network.serve(request -> {
            var asked = (DiskRequest.WitnessPact) request;
            if (asked.voids()) {
              voided.add(asked.id());
            }
            return CompletableFuture.completedFuture(
                new DiskRequest.PactRecord(voided.contains(asked.id())));
          }));
    }

    void stallUntil(CompletableFuture<Void> wake) {
      loop.execute(wake::join);
    }

    void stop() {
      loop.close();
    }
  }

  final class Node implements Replica {
    final List<String> words = new CopyOnWriteArrayList<>();
    volatile boolean leading;
    volatile boolean restored;
    private RaftConfig config;
    private Peer peer;
    private NettyLoop loop;
    private NettyLoop peerLoop;
    private NettyNetwork network;
    private RatisConsensus consensus;

    Node(RaftConfig config, Peer peer) {
      this.config = config;
      this.peer = peer;
    }

    void start() throws IOException {
      loop = new NettyLoop(peer.name());
      peerLoop = new NettyLoop(peer.name() + "-peers");
      network = listen(peerLoop, peer.address());
      consensus =
          new RatisConsensus(
              config,
              loop,
              peerLoop,
              links.around(network, peerLoop, peer.address()),
              failures::add);
      loop.execute(() -> consensus.start(this));
    }

    void disconnect() {
      peerLoop.close();
    }

    void cutOffFrom(Node other) {
      links.cut(peer.address(), other.peer.address());
      links.cut(other.peer.address(), peer.address());
    }

    /** Holds back all its traffic until the result is completed. */
    CompletableFuture<Void> stall() {
      var wake = new CompletableFuture<Void>();
      peerLoop.execute(wake::join);
      return wake;
    }

    LocalMember member() {
      return consensus.member().join();
    }

    Object ratisLock() throws IOException {
      return member().server().getDivision(RatisSettings.GROUP);
    }

    void stop() {
      if (consensus != null) {
        disconnect();
        loop.execute(consensus::close);
        consensus.stopped().join();
        loop.close();
        consensus = null;
        leading = false;
        words.clear();
      }
    }

    /** Copies the stopped member's disk. */
    Path backUp() throws IOException {
      Path backup = config.folder().resolveSibling(peer.name() + "-backup");
      try (Stream<Path> walk = Files.walk(config.folder())) {
        for (Path path : walk.toList()) {
          Files.copy(path, backup.resolve(config.folder().relativize(path)));
        }
      }
      return backup;
    }

    void wipe() throws IOException {
      new FileVolume(config.folder().getParent()).delete(peer.name());
    }

    void rollBackTo(Path backup) throws IOException {
      wipe();
      Files.move(backup, config.folder());
    }

    /** Starts it empty, and leaves it as if a leader had then sent only that backup's entries. */
    void refillFrom(Path backup) throws IOException, InterruptedException {
      wipe();
      start();
      await(() -> consensus.member().state() == Future.State.SUCCESS);
      stop();
      try (Stream<Path> walk = Files.walk(backup)) {
        for (Path file : walk.filter(Files::isRegularFile).toList()) {
          Path target = folder().resolve(backup.relativize(file));
          Files.createDirectories(target.getParent());
          Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }

    /** Rolls back all but the file of the term and the vote. */
    void rollBackLogTo(Path backup) throws IOException {
      String term = RatisSettings.GROUP.getUuid() + "/current/raft-meta";
      Files.write(backup.resolve(term), Files.readAllBytes(folder().resolve(term)));
      rollBackTo(backup);
    }

    /** Only the stopped member itself is told. */
    void moveToANewAddress() {
      Peer old = peer;
      peer = new Peer(old.name(), FreePorts.next());
      List<Peer> members =
          config.members().stream().map(each -> each.equals(old) ? peer : each).toList();
      config =
          new RaftConfig(
              peer.name(),
              peer.address(),
              members,
              config.folder(),
              config.snapshotEntries(),
              config.leaveOutAfter());
    }

    boolean offersItsLog() {
      var ask = new RaftRequest.AskEra();
      return CompletableFuture.supplyAsync(
              () -> network.call(peer.address(), ask, Duration.ofSeconds(5)), peerLoop)
          .thenCompose(reply -> reply)
          .handle((standing, _) -> standing != null && standing.offeredIndex() != null)
          .join();
    }

    long era() {
      return consensus.era();
    }

    boolean isReady() {
      return consensus.isReady();
    }

    boolean listsArbiter() {
      return consensus.member().join().listsArbiter();
    }

    boolean vouches() {
      return stands(standing ->
          standing.pact() != null
              && standing.pact().vouches()
              && PactWitnesses.of(standing.pact()).size() == witnesses.size());
    }

    boolean hasPromised() {
      return stands(standing -> standing.promise() != 0);
    }

    private boolean stands(Predicate<RaftRequest.Standing> condition) {
      var ask = new RaftRequest.AskStanding(null);
      return CompletableFuture.supplyAsync(
              () -> network.call(peer.address(), ask, Duration.ofSeconds(5)), peerLoop)
          .thenCompose(reply -> reply)
          .handle((standing, _) -> standing != null && condition.test(standing))
          .join();
    }

    Address address() {
      return peer.address();
    }

    Path folder() {
      return config.folder();
    }

    void forceStart() throws InterruptedException {
      var order = new RaftRequest.ForceStart();
      await(() ->
          succeeds(peerLoop, () -> network.call(peer.address(), order, Duration.ofSeconds(5))));
    }

    void handOverTo(Node other) {
      loop.execute(() -> consensus.handOver(other.peer.name()));
    }

    void proposeWithoutWaiting(String word) {
      RatisConsensus running = consensus;
      loop.execute(() -> running.propose(0, word.getBytes(UTF_8)));
    }

    boolean tryCommit(String word) {
      return succeeds(loop, () -> consensus.propose(0, word.getBytes(UTF_8)));
    }

    private static <T> boolean succeeds(NettyLoop on, Supplier<CompletableFuture<T>> call) {
      return CompletableFuture.supplyAsync(call, on)
          .thenCompose(reply -> reply)
          .handle((_, failure) -> failure == null)
          .join();
    }

    private boolean seesAllCaughtUp() {
      List<Consensus.Member> members =
          CompletableFuture.supplyAsync(consensus::members, loop).join();
      return IntStream.range(0, arbiterIsApart ? nodes.size() : 3)
          .allMatch(i ->
              nodes.get(i).consensus == null || (i < members.size() && members.get(i).caughtUp()));
    }

    @Override
    public Witnesses witnesses() {
      List<NodeIdentity> disks = witnesses.stream().map(witness -> witness.identity).toList();
      return new Witnesses(disks, Set.of("disk0", "disk1", "disk2"));
    }

    @Override
    public boolean mayAddArbiter() {
      return arbiterIsApart;
    }

    @Override
    public void apply(byte[] entry) {
      String word = new String(entry, UTF_8);
      if (!words.contains(word)) {
        if (sequence != null && !sequence.computeIfAbsent(words.size(), _ -> word).equals(word)) {
          failures.add(
              new AssertionError(peer.name() + " applied another word as number " + words.size()));
        }
        words.add(word);
      }
    }

    @Override
    public void lead(long term) {
      leading = true;
    }

    @Override
    public void follow(String leader) {
      leading = false;
    }

    @Override
    public Supplier<byte[]> snapshot() {
      String text = String.join("\n", words);
      return () -> text.getBytes(UTF_8);
    }

    @Override
    public void restore(byte[] snapshot) {
      restored = true;
      words.clear();
      words.addAll(new String(snapshot, UTF_8).lines().toList());
    }
  }
}
