package io.tallow.check.cluster;

import io.tallow.client.ClusterFile;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster on this machine whose hosts each run {@code tallow host}, as real ones do. */
public class SupervisedHosts implements ClusterControl {
  private static final int COORDINATOR_OFFSET = 100;

  /** How many ports a host may open, from its first on. */
  public static final int PORTS = COORDINATOR_OFFSET + 2;

  /** Where a host runs: its address, and the words before each of its commands. */
  public record Site(String address, List<String> prefix) {}

  private record Host(String name, Path folder, List<String> prefix, List<String> arguments) {}

  private final List<Host> hosts = new ArrayList<>();
  private final Map<Host, Process> supervisors = new ConcurrentHashMap<>();
  private final Thread cleanUp = new Thread(() -> supervisors.values().forEach(Process::destroy));

  /**
   * The hosts are named as those of {@code tallow cluster up}. It returns once every node is up.
   */
  public SupervisedHosts(
      ClusterShape shape, Path folder, int port, long memoryMegabytes, List<Site> sites)
      throws IOException {
    String coordinators =
        sites.stream()
            .limit(shape.coordinators())
            .map(site -> site.address() + ":" + (port + COORDINATOR_OFFSET))
            .collect(Collectors.joining(","));
    for (int slot = 0; slot < shape.hosts(); slot++) {
      String name = "host-" + (slot + 1);
      Path own = Files.createDirectories(folder.resolve(name));
      var arguments =
          new ArrayList<>(
              List.of(
                  "host",
                  "--insecure",
                  "--dir=" + own,
                  "--host=" + name,
                  "--address=" + sites.get(slot).address(),
                  "--port=" + port,
                  "--coordinators=" + coordinators,
                  "--memory=" + memoryMegabytes / shape.hosts() + "m",
                  "--storage=" + Math.ceilDiv(shape.storage() - slot, shape.hosts()),
                  "--disk=" + Math.ceilDiv(shape.disks() - slot, shape.hosts()),
                  "--gateways=" + Math.ceilDiv(shape.gateways() - slot, shape.hosts())));
      if (shape.hasArbiter() && slot == shape.coordinators()) {
        arguments.add("--arbiter");
      }
      hosts.add(new Host(name, own, sites.get(slot).prefix(), arguments));
    }
    Runtime.getRuntime().addShutdownHook(cleanUp);
    up();
    int nodes = shape.nodes() + (shape.hasArbiter() ? 1 : 0);
    Pause.until("every node to be up", Duration.ofMinutes(5), () -> nodesUp() == nodes);
  }

  @Override
  public final ClusterFile file() throws IOException {
    var all = new ClusterFile(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Host host : hosts) {
      ClusterFile own = ClusterFile.read(host.folder());
      all.http().addAll(own.http());
      all.postgres().addAll(own.postgres());
      all.nodes().addAll(own.nodes());
    }
    return all;
  }

  @Override
  public final void signal(String signal, String... names) throws IOException {
    ClusterFile file = file();
    var byHost = Stream.of(names).collect(Collectors.groupingBy(name -> file.node(name).host()));
    Parallel.forEach(
        hosts.stream().filter(host -> byHost.containsKey(host.name())).toList(),
        host ->
            LocalCluster.attach(host.folder())
                .signal(
                    signal, byHost.getOrDefault(host.name(), List.of()).toArray(String[]::new)));
  }

  /** The supervisors go first, or they would start their nodes again. */
  @Override
  public final void blackOut() throws IOException {
    end(Process::destroyForcibly);
    Parallel.forEach(hosts, host -> LocalCluster.attach(host.folder()).blackOut());
  }

  /** Starts the supervisors that do not run. They start their nodes. */
  @Override
  public final void up() throws IOException {
    for (Host host : hosts) {
      if (!supervisors.containsKey(host)) {
        supervisors.put(
            host,
            new ProcessBuilder(command(host, host.arguments()))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(host.folder().resolve("host.log").toFile()))
                .start());
      }
    }
  }

  /** Its host's supervisor does that. */
  @Override
  public final void restart(String name) {}

  @Override
  public final String run(String... arguments) throws IOException {
    var printed = new StringBuilder();
    for (Host host : hosts) {
      var all = new ArrayList<>(List.of("cluster"));
      all.addAll(List.of(arguments));
      all.add("--dir=" + host.folder());
      printed.append(Programs.run(command(host, all)));
    }
    return printed.toString();
  }

  @Override
  public void close() throws IOException {
    end(Process::destroy);
    Runtime.getRuntime().removeShutdownHook(cleanUp);
  }

  private void end(Consumer<Process> how) {
    supervisors.values().forEach(how);
    supervisors.values().forEach(supervisor -> Programs.exitOf(supervisor).join());
    supervisors.clear();
  }

  private static List<String> command(Host host, List<String> arguments) {
    return Stream.concat(host.prefix().stream(), Programs.tallow(arguments).stream()).toList();
  }

  private long nodesUp() {
    try {
      return new TallowClient(file().http().getFirst())
          .execute(null, "SELECT count(*) FROM system.nodes WHERE state = 'up'")
          .integer(0, 0);
    } catch (IOException starting) {
      return 0;
    }
  }
}
