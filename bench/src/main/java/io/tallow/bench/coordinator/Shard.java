package io.tallow.bench.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Pause;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.Transport;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A process with some of the hosts' storage and disk nodes. All of them would need more open files
 * than one process may have. It prints what its nodes hold, and reads the host and slot of each
 * node that loses or regains its power.
 */
@Command(
    name = "stand-ins",
    hidden = true,
    description = "Runs some hosts for `bench coordinator`.")
public final class Shard implements Callable<Integer> {
  /** New hosts join in waves, as they would in a rolling deployment. */
  private static final int HOSTS_A_WAVE = 25;

  /** One line each, which {@link StandInFleet} reads. */
  record Events(PrintStream out) {
    void ready(String node) {
      out.println("ready " + node);
    }

    void opened(String node, long region, long epoch, long version, boolean hasHeir) {
      out.println("opened " + node + " " + region + " " + epoch + " " + version + " " + hasHeir);
    }

    void waited(long nanos) {
      out.println("waited " + nanos / 1000);
    }

    void flush() {
      out.flush();
    }

    void closed(String node, long region) {
      out.println("closed " + node + " " + region);
    }
  }

  @Option(names = "--cluster-id", description = "The cluster to join.")
  String clusterId = "";

  @Option(names = "--coordinator-port", description = "The first coordinator's port.")
  int coordinatorPort;

  @Option(names = "--port", description = "The first port of each host.")
  int firstPort;

  @Option(names = "--first-host", description = "The number of the first host.")
  int firstHost;

  @Option(names = "--end-host", description = "One past the last.")
  int endHost;

  @Option(names = "--storage-per-host", description = "Storage nodes on each.")
  int storagePerHost;

  @Option(names = "--boot", description = "1 for new hosts, and more after a blackout.")
  long boot = 1;

  @Option(names = "--credentials", description = "The folder of the cluster's certificates.")
  @Nullable Path credentials;

  private final Map<Address, StandIn> nodes = new LinkedHashMap<>();
  private final Events events =
      new Events(new PrintStream(new BufferedOutputStream(System.out), false, UTF_8));

  /** Ends with its input, and so with the benchmark, however that ends. */
  @Override
  public Integer call() throws IOException {
    Transport transport = Loopback.transportWith(credentials);
    transport.join(clusterId);
    var loopback =
        new Loopback(transport, Coordinators.addressesFrom(coordinatorPort), firstPort, boot);
    List<NettyLoop> loops = Loopback.newLoops("stand-ins");
    for (int host = firstHost; host < endHost; host++) {
      build(loopback, host, loops.get(host % loops.size()));
    }
    startInWaves(Role.DISK, HOSTS_A_WAVE);
    startInWaves(Role.STORAGE, HOSTS_A_WAVE * storagePerHost);
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> switchPower(loopback, line.split(" ", -1)));
    return 0;
  }

  private void switchPower(Loopback loopback, String[] order) {
    Address address = loopback.addressOf(Integer.parseInt(order[0]), Integer.parseInt(order[1]));
    boolean on = Boolean.parseBoolean(order[2]);
    loopback.setPowered(address, on);
    StandIn own = nodes.get(address);
    if (own != null) {
      own.setPowered(on);
    }
  }

  private void build(Loopback loopback, int host, NettyLoop loop) throws IOException {
    NodeIdentity disk = loopback.identity(Role.DISK, host, Loopback.DISK_SLOT);
    List<StandIn> own = new ArrayList<>();
    own.add(new StandInDisk(disk, loop, loopback));
    for (int i = 0; i < storagePerHost; i++) {
      NodeIdentity identity =
          loopback.identity(Role.STORAGE, host, Loopback.FIRST_STORAGE_SLOT + i);
      own.add(new StandInStorage(identity, loop, loopback, events));
    }
    for (StandIn node : own) {
      loopback.listen(node, loop);
      nodes.put(node.identity.address(), node);
    }
  }

  private void startInWaves(Role role, int wave) throws IOException {
    int started = 0;
    for (StandIn node : nodes.values()) {
      if (node.identity.role() == role) {
        node.loop.execute(node::start);
        if (boot == 1 && started++ % wave == 0) {
          Pause.sleep(Duration.ofMillis(250));
        }
      }
    }
  }
}
