package io.tallow.bench.coordinator;

import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.netty.Hello;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three real coordinator processes, and a client of theirs. */
final class Coordinators implements AutoCloseable {
  /** Each coordinator has a second port for Raft. */
  static final int PORTS = 6;

  /** They share hosts with stand-ins, but not with the gateway whose routes are watched. */
  private static final int FIRST_HOST = 1;

  private static final Duration LIMIT = Duration.ofMinutes(4);

  private final List<Address> addresses;
  private final List<Process> processes = new ArrayList<>();
  private final Transport transport;
  private final List<String> securityOptions;
  private final NettyLoop loop = new NettyLoop("client");
  private final NettyNetwork network;
  private final CoordinatorClient client;
  private final Thread stopAtExit = new Thread(this::stop);
  private String clusterId = "";

  Coordinators(int firstPort, @Nullable Path credentials) throws IOException {
    transport = Loopback.transportWith(credentials);
    securityOptions = credentials == null ? List.of() : List.of("--credentials=" + credentials);
    network = transport.network(loop, new Address("127.0.0.1", 0));
    addresses = addressesFrom(firstPort);
    client = new CoordinatorClient(loop, network, addresses);
  }

  static List<Address> addressesFrom(int firstPort) {
    return IntStream.range(0, 3)
        .mapToObj(i -> new Address("127.0.0.1", firstPort + 2 * i))
        .toList();
  }

  void start(Path folder) throws IOException {
    Runtime.getRuntime().addShutdownHook(stopAtExit);
    launch(folder);
    Pause.until("the coordinators to start", LIMIT, () -> !askClusterId().isEmpty());
    clusterId = askClusterId();
    transport.join(clusterId);
    Pause.until("the coordinators to register", LIMIT, () -> nodes().size() == addresses.size());
  }

  /** Kills any that run, and starts all three on their folders. */
  void launch(Path folder) throws IOException {
    stop();
    processes.clear();
    String all = addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    for (Address address : addresses) {
      Path own = folder.resolve("coordinator-" + (processes.size() + 1));
      List<String> arguments =
          List.of(
              "server",
              "--role=coordinator",
              "--dir=" + own,
              "--port=" + address.port(),
              "--host=" + Loopback.labelOf(FIRST_HOST + processes.size()),
              "--coordinators=" + all);
      var process = processOf(arguments).redirectErrorStream(true);
      process.environment().putIfAbsent("TALLOW_JAVA_OPTIONS", "-Xms1g -Xmx3g -XX:+UseG1GC");
      processes.add(
          process
              .redirectOutput(ProcessBuilder.Redirect.appendTo(Path.of(own + ".log").toFile()))
              .start());
    }
  }

  /** Prepares a command that has the cluster's credentials. */
  ProcessBuilder processOf(List<String> arguments) {
    return new ProcessBuilder(
        Programs.tallow(Stream.concat(arguments.stream(), securityOptions.stream()).toList()));
  }

  List<Address> addresses() {
    return addresses;
  }

  Transport transport() {
    return transport;
  }

  /** Asks from any thread, and again for as long as the answer is to try later. */
  <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> insist(request), loop)
        .orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS);
  }

  List<Reports.Node> nodes() {
    return ask(new AdminRequest.ListNodes()).join().nodes();
  }

  Process leader() {
    return processes.get(leadersHost() - FIRST_HOST);
  }

  /** Signals the coordinator on a host. */
  void signal(int host, String signal) throws IOException {
    long pid = processes.get(host - FIRST_HOST).pid();
    Programs.run(List.of("sh", "-c", "kill -" + signal + " " + pid));
  }

  int leadersHost() {
    Address leader =
        nodes().stream().filter(Reports.Node::isLeader).findAny().orElseThrow().address();
    return FIRST_HOST + addresses.indexOf(leader);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopAtExit);
    stop();
    loop.close();
  }

  String clusterId() {
    return clusterId;
  }

  /** Empty until the first coordinator has founded the cluster. */
  private String askClusterId() {
    return CompletableFuture.completedFuture(addresses.getFirst())
        .thenComposeAsync(network::greet, loop)
        .thenApply(Hello::clusterId)
        .orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(_ -> "")
        .join();
  }

  private <R> CompletableFuture<R> insist(CoordinatorRequest<R> request) {
    return client
        .call(request, StandIn.CALL_LIMIT)
        .exceptionallyCompose(failure ->
            TallowException.of(failure).code().isTemporary()
                ? loop.sleep(Duration.ofMillis(50)).thenCompose(_ -> insist(request))
                : CompletableFuture.failedFuture(failure));
  }

  /** Waiting again for one that has ended would wait for whichever process has its id by now. */
  void stop() {
    processes.stream()
        .filter(Process::isAlive)
        .map(process -> process.destroyForcibly().onExit())
        .toList()
        .forEach(CompletableFuture::join);
  }
}
