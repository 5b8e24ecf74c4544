package io.tallow.cli.server;

import io.tallow.client.ClusterFile;
import io.tallow.client.Json;
import io.tallow.wire.Address;
import io.tallow.wire.netty.DurableFiles;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * A node's note of a leader that its list of coordinators lacks. Commands and empty nodes of the
 * same host get no probes to learn that from.
 *
 * @param given that list. With another the note is void, as in a copy of the cluster.
 */
public record MovedLeader(List<Address> given, String clusterId, Address leader) {
  private static final String FILE = "moved-leader.json";
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** The notes of all nodes in the folder of a {@code tallow host}. */
  public static List<MovedLeader> notedOn(Path host, List<Address> given) {
    if (!Files.exists(host.resolve(ClusterFile.NAME))) {
      return List.of();
    }
    try (Stream<Path> nodes = Files.list(host.resolve("nodes"))) {
      return nodes
          .flatMap(node -> read(node.resolve(FILE)).stream())
          .filter(note -> given.equals(note.given))
          .distinct()
          .toList();
    } catch (IOException none) {
      return List.of();
    }
  }

  static void keepNoted(
      Loop loop, Path node, List<Address> given, String clusterId, CoordinatorClient client) {
    Runnable again =
        () -> loop.scheduleOnTick(PERIOD, () -> keepNoted(loop, node, given, clusterId, client));
    client
        .lastHeard()
        .filter(leader -> !given.contains(leader))
        .map(leader -> new MovedLeader(given, clusterId, leader))
        .ifPresentOrElse(
            note -> loop.offload(Executors.callable(() -> note.store(node))).thenRun(again), again);
  }

  private void store(Path node) {
    try {
      if (!read(node.resolve(FILE)).equals(Optional.of(this))) {
        DurableFiles.replace(node.resolve(FILE), Json.MAPPER.writeValueAsString(this));
      }
    } catch (IOException _) {
      // A full disk must not stop the node, and the next round tries again.
    }
  }

  private static Optional<MovedLeader> read(Path file) {
    try {
      return Optional.ofNullable(
          Json.MAPPER.readValue(Files.readAllBytes(file), MovedLeader.class));
    } catch (IOException | JacksonException absentOrDamaged) {
      return Optional.empty();
    }
  }
}
