package io.tallow.wire.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CallFailure.Kind;
import io.tallow.wire.Caller;
import io.tallow.wire.Done;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.RaftRequest.Deliver;
import io.tallow.wire.RaftRequest.Delivered;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Network.Handler;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyNetworkTest {
  private static final Duration LONG = Duration.ofSeconds(30);
  private static final Handler ECHO =
      request -> completedFuture(new Delivered(((Deliver) request).message()));

  private final List<NettyLoop> loops = new ArrayList<>();
  private final Node caller = new Node(transport("one"));

  private final class Node {
    final NettyLoop loop = new NettyLoop("test");
    final Address address = FreePorts.next();
    final NettyNetwork network;

    Node(Transport transport) {
      loops.add(loop);
      network = transport.network(loop, address);
    }

    Node serving(Handler handler) throws IOException {
      network.listen(address.host());
      network.serve(handler);
      return this;
    }

    CompletableFuture<Delivered> send(Address to, byte[] bytes, Duration timeout) {
      var request = new Deliver(null, RaftRequest.Kind.APPEND, bytes, true);
      return completedFuture(0).thenComposeAsync(_ -> network.call(to, request, timeout), loop);
    }
  }

  @AfterEach
  void stop() {
    loops.forEach(NettyLoop::close);
  }

  @Test
  void repliesOfAnySizeMatchTheirRequests() throws IOException {
    Node server = new Node(transport("one")).serving(ECHO);
    var random = new Random(1);
    List<byte[]> sent = IntStream.range(0, 24).mapToObj(bits -> new byte[1 << bits >> 1]).toList();
    sent.forEach(random::nextBytes);

    var replies = sent.stream().map(bytes -> caller.send(server.address, bytes, LONG)).toList();

    assertThat(replies.stream().map(reply -> reply.join().reply()).toList())
        .containsExactlyElementsOf(sent);
  }

  /** Frames go straight to the socket until it is full, and then wait in the channel. */
  @Test
  void callsKeepTheirOrderWhileTheSocketFillsAndDrains() throws IOException {
    List<byte[]> arrived = new ArrayList<>();
    Node server =
        new Node(transport("one"))
            .serving(request -> {
              arrived.add(((Deliver) request).message());
              return ECHO.handle(request);
            });
    var random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      var reads = new CompletableFuture<Boolean>();
      server.loop.execute(reads::join);
      List<byte[]> messages =
          IntStream.range(0, 2000)
              .mapToObj(_ -> new byte[random.nextInt(1 << random.nextInt(17)) * 9 / 10])
              .toList();
      messages.forEach(random::nextBytes);
      sent.addAll(messages);
      List<CompletableFuture<Delivered>> replies = new ArrayList<>();
      for (byte[] message : messages) {
        replies.add(caller.send(server.address, message, LONG));
        if (replies.size() == 1800) {
          CompletableFuture.runAsync(() -> reads.complete(true), caller.loop).join();
        }
      }
      assertThat(replies.stream().map(reply -> reply.join().reply()).toArray())
          .isEqualTo(messages.toArray());
    }
    assertThat(arrived.toArray()).isEqualTo(sent.toArray());
  }

  @Test
  void idleConnectionsCloseAndNoCallIsLost() throws IOException {
    var release = new CompletableFuture<Delivered>();
    Node slow = new Node(transport("one")).serving(_ -> release);
    Node idle = new Node(transport("one")).serving(ECHO);
    Node latest = new Node(transport("one")).serving(ECHO);
    var pending = caller.send(slow.address, bytes(), LONG);
    caller.send(idle.address, bytes(), LONG).join();
    caller.send(latest.address, bytes(), LONG).join();

    assertThat(connectionsLeft(LONG)).isEqualTo(3);
    assertThat(connectionsLeft(Duration.ZERO)).isEqualTo(2);

    slow.loop.execute(() -> release.complete(new Delivered(bytes())));
    assertThat(pending.join().reply()).isEqualTo(bytes());
    assertThat(caller.send(idle.address, bytes(), LONG).join().reply()).isEqualTo(bytes());
  }

  @Test
  void callsThroughAHelperKeepTheirOrderAndEndOnTheCallersLoop() throws IOException {
    Node server = new Node(transport("one")).serving(ECHO);
    Node silent = new Node(transport("one")).serving(_ -> new CompletableFuture<>());
    var spread = new SpreadNetwork(caller.network, List.of(new Node(transport("one")).network));
    List<Byte> ended = new ArrayList<>();

    var last =
        completedFuture(0)
            .thenComposeAsync(
                _ -> {
                  for (int port = 0; port < SpreadNetwork.PEERS_ON_OWN_LOOP; port++) {
                    spread.connect(new Address(Transport.IN_PROCESS, port));
                  }
                  CompletableFuture<?> reply = completedFuture(0);
                  for (byte number = 0; number < 3; number++) {
                    var request =
                        new Deliver(null, RaftRequest.Kind.APPEND, new byte[] {number}, true);
                    reply =
                        spread
                            .call(server.address, request, LONG)
                            .thenAccept(echo ->
                                ended.add(
                                    caller.loop.eventLoop().inEventLoop() ? echo.reply()[0] : -1));
                  }
                  var lost = new Deliver(null, RaftRequest.Kind.APPEND, bytes(), true);
                  return reply.thenCompose(
                      _ -> spread.call(silent.address, lost, Duration.ofMillis(500)));
                },
                caller.loop);

    assertThat(kind(last)).isIn(Kind.TIMED_OUT, Kind.UNSENT);
    assertThat(ended).containsExactly((byte) 0, (byte) 1, (byte) 2);
    assertThat(connectionsLeft(LONG)).isZero();
  }

  private int connectionsLeft(Duration idleLimit) {
    return CompletableFuture.runAsync(() -> caller.network.closeIdle(1, idleLimit), caller.loop)
        .thenApplyAsync(_ -> caller.network.countConnections(), caller.loop)
        .join();
  }

  @Test
  void nodesOfOneProcessPassTheSameObjects() {
    Transport shared = transport("one");
    Node server = new Node(shared);
    server.network.serve(ECHO);
    byte[] bytes = {1};

    assertThat(new Node(shared).send(server.address, bytes, LONG).join().reply()).isSameAs(bytes);
  }

  @Test
  void aHandlersErrorKeepsItsCodeAndMessage() throws IOException {
    Node server =
        new Node(transport("one"))
            .serving(_ -> {
              throw new TallowException(ErrorCode.UNKNOWN_TABLE, "no such table");
            });

    TallowException error = (TallowException) failure(caller.send(server.address, bytes(), LONG));

    assertThat(error.code()).isEqualTo(ErrorCode.UNKNOWN_TABLE);
    assertThat(error).hasMessage("no such table");
  }

  @Test
  void aDyingNodeLosesItsCallsAndThenRefuses() throws Exception {
    var arrived = new CountDownLatch(1);
    Node server =
        new Node(transport("one"))
            .serving(_ -> {
              arrived.countDown();
              return new CompletableFuture<>();
            });
    var held = caller.send(server.address, bytes(), LONG);
    arrived.await();

    server.loop.close();

    assertThat(kind(held)).isEqualTo(Kind.LOST);
    assertThat(kind(caller.send(server.address, bytes(), LONG))).isEqualTo(Kind.REFUSED);
  }

  @Test
  void aStalledNodeTimesOutCallsUntilTheQueueIsFull() throws IOException {
    Node server = new Node(transport("one")).serving(ECHO);
    caller.send(server.address, bytes(), LONG).join();
    var woken = new CompletableFuture<Void>();
    server.loop.execute(woken::join);

    var calls =
        IntStream.range(0, 16)
            .mapToObj(_ -> caller.send(server.address, new byte[4 << 20], Duration.ofMillis(1)))
            .toList();
    List<Kind> kinds = calls.stream().map(NettyNetworkTest::kind).toList();
    woken.complete(null);

    assertThat(kinds).startsWith(Kind.TIMED_OUT).contains(Kind.UNSENT);
  }

  @Test
  void aNodeOfAnotherClusterGetsNoRequest() throws IOException {
    Node server = new Node(transport("two")).serving(ECHO);

    assertThat(kind(caller.send(server.address, bytes(), LONG))).isEqualTo(Kind.UNSENT);
    assertThat(
            completedFuture(server.address)
                .thenComposeAsync(caller.network::greet, caller.loop)
                .thenApply(Hello::clusterId)
                .join())
        .isEqualTo("two");
  }

  @Test
  void askingASlowNodeForItsGreetingAgainOpensNoFurtherConnection() throws IOException {
    try (var slow = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      var address = new Address(slow.getInetAddress().getHostAddress(), slow.getLocalPort());
      for (int tries = 0; tries < 3; tries++) {
        caller.loop.execute(() -> caller.network.greet(address));
      }

      try (var _ = slow.accept()) {
        slow.setSoTimeout(200);
        assertThatThrownBy(slow::accept).isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancels", "times out", "disconnects"})
  void aScanStopsWhenItsCaller(String leaves) throws IOException {
    var arrived = new CompletableFuture<Done>();
    var work = new CompletableFuture<Done>();
    Node server =
        new Node(transport("one"))
            .serving(request -> {
              if (request instanceof Deliver) {
                return ECHO.handle(request);
              }
              arrived.complete(Done.DONE);
              return work;
            });
    caller.send(server.address, bytes(), LONG).join();
    var table =
        new TableSchema(
            1,
            1,
            "t",
            1,
            1,
            List.of(new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME)),
            TableSchema.NO_TAG,
            1,
            0,
            Long.MIN_VALUE);
    var plan =
        ScanPlan.of(
            table, 0, 1, List.of(), null, null, new ScanPlan.Groups(List.of(), List.of(), 1));
    var scan = new StorageRequest.Scan(List.of(), plan, Caller.NONE, false);
    Duration limit = leaves.equals("times out") ? Duration.ofSeconds(1) : LONG;
    var reply =
        CompletableFuture.supplyAsync(
                () -> caller.network.call(server.address, scan, limit), caller.loop)
            .join();
    arrived.join();

    if (leaves.equals("cancels")) {
      caller.loop.execute(() -> reply.cancel(false));
    } else if (leaves.equals("disconnects")) {
      caller.loop.close();
    }

    assertThat(work.handle((_, _) -> work.isCancelled()))
        .succeedsWithin(LONG.dividedBy(2))
        .isEqualTo(true);
  }

  @Test
  void bulkCallsShareTheUsualConnectionToAHostThatTakesNoNewOnes() throws IOException {
    var answer = new StorageRequest.Briefed(List.of());
    Node server =
        new Node(transport("one"))
            .serving(request ->
                request instanceof Deliver ? ECHO.handle(request) : completedFuture(answer));
    CompletableFuture<Delivered> first;
    Address address;
    Socket accepted;
    try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(port.getInetAddress().getHostAddress(), port.getLocalPort());
      first = caller.send(address, bytes(), LONG);
      accepted = port.accept();
    }
    try (Socket near = accepted;
        var far = new Socket(server.address.host(), server.address.port())) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> near.getInputStream().transferTo(far.getOutputStream())));
      Thread.startVirtualThread(
          new FutureTask<>(() -> far.getInputStream().transferTo(near.getOutputStream())));
      first.join();

      for (int calls = 0; calls < 3; calls++) {
        var bulk = new StorageRequest.Brief(List.of(), false);
        assertThat(
                completedFuture(0)
                    .thenComposeAsync(_ -> caller.network.call(address, bulk, LONG), caller.loop))
            .succeedsWithin(LONG)
            .isEqualTo(answer);
      }
    }
  }

  /** Like a firewall that has forgotten a connection, the peer resets it when next sent a byte. */
  @Test
  void aBulkCallFailsSoonAfterTheOtherEndOfItsConnectionIsGone() throws IOException {
    try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = new Address(port.getInetAddress().getHostAddress(), port.getLocalPort());
      var bulk = new StorageRequest.Brief(List.of(), false);
      var reply =
          completedFuture(0)
              .thenComposeAsync(_ -> caller.network.call(address, bulk, LONG), caller.loop);

      try (Socket peer = port.accept()) {
        peer.setSoTimeout(10_000);
        var frames = new DataInputStream(peer.getInputStream());
        byte[] hello = frames.readNBytes(frames.readInt());
        new DataOutputStream(peer.getOutputStream()).writeInt(hello.length);
        peer.getOutputStream().write(hello);
        frames.skipNBytes(frames.readInt());

        assertThat(frames.readInt()).as("the length of a keep-alive").isEqualTo(Long.BYTES);
        peer.setSoLinger(true, 0);
      }

      assertThat(kind(reply)).isEqualTo(Kind.LOST);
    }
  }

  @Test
  void aBulkCallThatOutlastsItsKeepAlivesIsAnswered() throws IOException {
    Node server = new Node(transport("one"));
    server.serving(_ ->
        server
            .loop
            .sleep(Duration.ofMillis(1500))
            .thenApply(_ -> new StorageRequest.Briefed(List.of())));
    var bulk = new StorageRequest.Brief(List.of(), false);

    assertThat(
            completedFuture(0)
                .thenComposeAsync(
                    _ -> caller.network.call(server.address, bulk, LONG), caller.loop))
        .succeedsWithin(LONG);
  }

  @Test
  void theSamePortServesStatusPages() throws IOException {
    Transport transport = transport("one");
    transport.publish("/ready", () -> new StatusPage(200, "ready\n"));
    Node server = new Node(transport).serving(ECHO);

    try (var page = URI.create("http://" + server.address + "/ready").toURL().openStream()) {
      assertThat(page).asString(StandardCharsets.UTF_8).isEqualTo("ready\n");
    }
  }

  @Test
  void aLoopbackPortWithoutCredentialsRefusesAForeignHost() throws IOException {
    Transport transport = transport("one");
    transport.publish("/metrics", () -> new StatusPage(200, "figures\n"));
    Node server = new Node(transport).serving(ECHO);

    try (var socket = new Socket(server.address.host(), server.address.port())) {
      socket
          .getOutputStream()
          .write(
              "GET /metrics HTTP/1.1\r\nHost: other.example\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .startsWith("HTTP/1.1 403")
          .doesNotContain("figures");
    }
  }

  private static Transport transport(String clusterId) {
    var transport = new Transport(Optional.empty());
    transport.join(clusterId);
    return transport;
  }

  private static byte[] bytes() {
    return new byte[] {1, 2, 3};
  }

  private static Throwable failure(CompletableFuture<?> call) {
    return TallowException.unwrap(catchThrowable(call::join));
  }

  private static Kind kind(CompletableFuture<?> call) {
    return ((CallFailure) failure(call)).kind();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void aRequestAndItsReplyEachBringTheirSendersStamp(int bytes) throws IOException {
    Node server = new Node(transport("one"));
    List<Long> heard = new ArrayList<>();
    server.serving(request -> {
      heard.add(server.network.stamp().index());
      server.network.stamp().hear(heard.getLast() + 1);
      return ECHO.handle(request);
    });

    for (long index : List.of(10L, 20L)) {
      caller.network.stamp().hear(index);
      caller.send(server.address, new byte[bytes], LONG).join();
      assertThat(caller.network.stamp().index()).isEqualTo(index + 1);
    }
    assertThat(heard).containsExactly(10L, 20L);
  }
}
