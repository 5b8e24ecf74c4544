package io.tallow.cli.server;

import io.tallow.client.Pause;
import io.tallow.model.Backoff;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.netty.Hello;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out which cluster the coordinators belong to. Its methods block. */
public final class ClusterIds {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterIds.class);

  /** Each try is a handshake, and thousands of nodes may be waiting for the same coordinators. */
  private static final Backoff RETRY_PAUSE =
      Backoff.linear(Duration.ofMillis(50), Duration.ofSeconds(2));

  private static final Duration REMINDER_PERIOD = Duration.ofSeconds(15);
  private static final int MOST_TRIES = 4;

  private final NettyLoop loop;
  private final NettyNetwork network;
  private final List<Address> coordinators;

  public ClusterIds(NettyLoop loop, NettyNetwork network, List<Address> coordinators) {
    this.loop = loop;
    this.network = network;
    this.coordinators = coordinators;
  }

  public static String random() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }

  /** Returns the id that most coordinators give, if they agree on one now. */
  public Optional<String> ask() {
    return majority(answers(), coordinators.size() / 2 + 1);
  }

  /** Also settles for one coordinator's word, so that an operator can see a lone survivor. */
  public Optional<String> askAny() {
    List<String> answers = List.of();
    // On a busy machine, a new JVM can spend its first time-outs on loading the transport.
    for (int tries = 0; tries < MOST_TRIES && answers.isEmpty(); tries++) {
      answers = answers();
    }
    Optional<String> agreed = majority(answers, coordinators.size() / 2 + 1);
    return agreed.isPresent() ? agreed : majority(answers, 1);
  }

  /**
   * Waits until a node with an empty folder knows its cluster. The first coordinator founds a new
   * one, but only once both of the others say that they belong to none, and the result is then
   * empty. A coordinator takes an id only from a peer that takes requests, which shows that the
   * peer has the log or founded the cluster. So coordinators that have all lost their disks, even
   * one by one, cannot tell the old disk nodes to delete their data.
   *
   * @param host where the node's neighbours are, which may know of coordinators that have moved
   * @param asMemberOf gives a network that greets as a node of that cluster
   */
  Optional<String> learn(Address self, Path host, Function<String, NettyNetwork> asMemberOf)
      throws IOException {
    int position = coordinators.indexOf(self);
    long remindAt = System.nanoTime() + REMINDER_PERIOD.toNanos();
    for (int tries = 1; ; tries++) {
      List<String> answers = answers();
      Optional<String> known =
          position < 0
              ? toldToOthers(answers, host)
              : majority(answers, 1)
                  .or(() -> ofMovedLeader(host))
                  .filter(id -> isServedTo(asMemberOf.apply(id), host));
      if (known.isPresent()
          || (position == 0 && Collections.frequency(answers, "") == coordinators.size())) {
        return known;
      }
      if (System.nanoTime() > remindAt) {
        LOG.warn(
            "still waiting for the coordinators at {}{}",
            coordinators,
            position >= 0 && majority(answers, 1).isPresent()
                ? ": none that answers has the catalog"
                : "");
        remindAt += REMINDER_PERIOD.toNanos();
      }
      Pause.sleep(RETRY_PAUSE.after(tries));
    }
  }

  private Optional<String> toldToOthers(List<String> answers, Path host) {
    return majority(answers, coordinators.size() / 2 + 1)
        // The others on the list may have moved, and then no majority of it will ever answer.
        .or(() -> majority(answers, 1).filter(id -> NodeFolder.isClusterOf(host, id)))
        .or(() -> ofMovedLeader(host));
  }

  private Optional<String> ofMovedLeader(Path host) {
    return MovedLeader.notedOn(host, coordinators).stream()
        .filter(note -> isAnsweredBy(note.leader(), note.clusterId()))
        .map(MovedLeader::clusterId)
        .findFirst();
  }

  private boolean isServedTo(NettyNetwork member, Path host) {
    Stream<Address> moved =
        MovedLeader.notedOn(host, coordinators).stream().map(MovedLeader::leader);
    return greet(member, Stream.concat(coordinators.stream(), moved).toList()).stream()
        .anyMatch(Hello::serving);
  }

  boolean hasOlderCoordinator(String clusterId) {
    return greet(network, coordinators).stream()
        .anyMatch(hello ->
            hello.clusterId().equals(clusterId)
                && hello.versions().newest() < VersionRange.OF_THIS_BUILD.newest());
  }

  /** Whether a node of that cluster answers at an address. */
  boolean isAnsweredBy(Address address, String clusterId) {
    return answersOf(List.of(address)).contains(clusterId);
  }

  private static Optional<String> majority(List<String> answers, int needed) {
    List<String> leading =
        answers.stream()
            .filter(id -> !id.isEmpty() && Collections.frequency(answers, id) >= needed)
            .distinct()
            .toList();
    return leading.size() == 1 ? Optional.of(leading.getFirst()) : Optional.empty();
  }

  private List<String> answers() {
    return answersOf(coordinators);
  }

  private List<String> answersOf(List<Address> addresses) {
    return greet(network, addresses).stream().map(Hello::clusterId).toList();
  }

  private List<Hello> greet(NettyNetwork from, List<Address> addresses) {
    List<CompletableFuture<Optional<Hello>>> asked =
        addresses.stream()
            .map(address ->
                CompletableFuture.completedFuture(address)
                    .thenComposeAsync(from::greet, loop)
                    .orTimeout(2, TimeUnit.SECONDS)
                    .handle((hello, _) -> Optional.ofNullable(hello)))
            .toList();
    return asked.stream().flatMap(answer -> answer.join().stream()).toList();
  }
}
