package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Database;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.netty.FreePorts;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.runtime.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A real gateway on loopback ports, in front of stand-in nodes. */
abstract class GatewayOnPorts {
  static final int MEBIBYTE = 1 << 20;

  final NettyLoop loop = new NettyLoop("test");
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  final int port = FreePorts.next().port();
  final int postgresPort = FreePorts.next().port();
  StandInStorage storage;
  StandInCoordinator coordinator;
  Database north;
  Gateway gateway;
  Network leader;
  boolean startsWithoutLeader;
  @TempDir private Path folder;

  void start(String rootToken, long memoryBytes) throws IOException {
    Transport transport = new Transport(Optional.empty());
    transport.join("test");
    Address coordinatorAddress = new Address(Transport.IN_PROCESS, 1);
    var owner =
        new NodeIdentity("storage", Role.STORAGE, "h", new Address(Transport.IN_PROCESS, 2), 1);
    var self =
        new NodeIdentity("gateway", Role.GATEWAY, "h", new Address(Transport.IN_PROCESS, 3), 1);
    onLoop(() -> {
      storage = new StandInStorage(transport.network(loop, owner.address()));
      leader = transport.network(loop, coordinatorAddress);
      coordinator = new StandInCoordinator(loop, leader, List.of(owner));
      coordinator.isFollower = startsWithoutLeader;
      north = coordinator.addDatabase("north", Database.Options.DEFAULT);
      coordinator.addDatabase("south", Database.Options.DEFAULT);
    });
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var config =
        new GatewayConfig(
            new InetSocketAddress(loopback, port),
            new InetSocketAddress(loopback, postgresPort),
            rootToken,
            null,
            memoryBytes,
            Runtime.getRuntime().availableProcessors(),
            GatewayConfig.DEFAULT_SLOW_QUERY,
            Duration.ofMinutes(15),
            List.of(),
            "test");
    gateway =
        new Gateway(
            loop,
            transport.network(loop, self.address()),
            new FileVolume(folder),
            self,
            List.of(coordinatorAddress),
            config);
    gateway.start(loop);
  }

  @AfterEach
  void stop() {
    client.shutdownNow();
    loop.close();
  }

  static byte[] sized(String type, String body) {
    return ByteBuffer.allocate(type.length() + Integer.BYTES + body.length())
        .put(type.getBytes(UTF_8))
        .putInt(Integer.BYTES + body.length())
        .put(body.getBytes(UTF_8))
        .array();
  }

  static void readThrough(Socket socket, String end) throws IOException {
    var read = new StringBuilder();
    while (!read.toString().endsWith(end)) {
      int next = socket.getInputStream().read();
      assertThat(next).as("after %s", read).isNotNegative();
      read.append((char) next);
    }
  }

  static void assertError(HttpResponse<String> reply, int status, String cause) {
    assertThat(reply.body()).startsWith("{\"error\":").contains(cause);
    assertThat(reply.statusCode()).isEqualTo(status);
  }

  HttpResponse<String> post(String target, BodyPublisher body, String... headers) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target)).POST(body);
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  CompletableFuture<HttpResponse<String>> sendAsync(String method, String target) {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target));
    return client.sendAsync(
        request.method(method, BodyPublishers.noBody()).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Asks on the loop, until it holds. */
  void await(Supplier<Boolean> condition) throws InterruptedException {
    long end = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!CompletableFuture.supplyAsync(condition, loop).join()) {
      assertThat(System.nanoTime()).as("the wait ends").isLessThan(end);
      Thread.sleep(5);
    }
  }

  String raw(String requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static BodyPublisher text(String body) {
    return BodyPublishers.ofString(body);
  }

  void onLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  int storedRows() {
    int count = 0;
    for (var batch : storage.stored) {
      for (var rows = new RowBatchReader(batch.rows()); rows.next(); ) {
        count++;
      }
    }
    return count;
  }

  double bytesHeld() {
    return gateway.metrics().stream()
        .filter(metric -> metric.labels().containsValue("bodies"))
        .findFirst()
        .orElseThrow()
        .value();
  }
}
