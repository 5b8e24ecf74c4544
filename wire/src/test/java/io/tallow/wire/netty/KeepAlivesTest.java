package io.tallow.wire.netty;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeepAlivesTest {
  private final World world = new World(1);
  private final KeepAlives keepAlives = new KeepAlives(world.machine("caller").boot().loop());

  private final class Connection implements KeepAlives.Connection {
    final List<Long> keepAliveMillis = new ArrayList<>();
    final KeepAlives.Kept kept;
    long sentAt = world.nanoTime();
    boolean hasCalls;

    Connection(String host) {
      kept = keepAlives.keep(host, this);
    }

    @Override
    public boolean hasCalls() {
      return hasCalls;
    }

    @Override
    public long sentAt() {
      return sentAt;
    }

    @Override
    public void sendKeepAlive() {
      sentAt = world.nanoTime();
      keepAliveMillis.add(sentAt / 1_000_000);
    }
  }

  private List<Connection> connect(String host, int count) {
    return IntStream.range(0, count).mapToObj(_ -> new Connection(host)).toList();
  }

  private static List<Long> keepAlivesOf(List<Connection> connections) {
    return connections.stream().flatMap(each -> each.keepAliveMillis.stream()).sorted().toList();
  }

  private static List<Long> gaps(List<Long> times) {
    return IntStream.range(1, times.size()).mapToObj(i -> times.get(i) - times.get(i - 1)).toList();
  }

  @Test
  void anIdleHostGetsOneEveryTwentySecondsOrSoOnItsConnectionsInTurn() {
    List<Connection> connections = connect("host", 3);

    world.runFor(Duration.ofMinutes(10));

    assertThat(gaps(keepAlivesOf(connections)))
        .hasSizeGreaterThan(20)
        .allMatch(gap -> gap >= 15_000 && gap < 25_100);
    assertThat(connections).allMatch(each -> each.keepAliveMillis.size() >= 8);
  }

  @Test
  void connectionsThatOpenedTogetherSendNoBurst() {
    List<Connection> all = new ArrayList<>();
    IntStream.range(0, 1000).forEach(host -> all.addAll(connect("host" + host, 5)));

    world.runFor(Duration.ofMinutes(5));

    assertThat(keepAlivesOf(all).stream().collect(groupingBy(at -> at / 100, counting())).values())
        .isNotEmpty()
        .allMatch(inATenthOfASecond -> inATenthOfASecond <= 25);
  }

  @Test
  void anIdleConnectionToABusyHostGetsOneBeforeAFirewallForgetsIt() {
    var busy = new Connection("host");
    var idle = new Connection("host");

    for (int second = 0; second < 1000; second++) {
      busy.sentAt = world.nanoTime();
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(busy.keepAliveMillis).isEmpty();
    assertThat(gaps(idle.keepAliveMillis))
        .hasSizeGreaterThan(4)
        .allMatch(gap -> gap >= 120_000 && gap < 145_100);
  }

  @Test
  void aWatchedConnectionGetsOneEachSecondOnlyWhileCallsWait() {
    var bulk = new Connection("host");
    bulk.hasCalls = true;
    bulk.kept.watchCalls();
    world.runFor(Duration.ofMillis(3500));
    bulk.hasCalls = false;
    world.runFor(Duration.ofSeconds(10));

    assertThat(bulk.keepAliveMillis.stream().map(at -> at / 100)).containsExactly(10L, 20L, 30L);
  }

  @Test
  void aKeepAliveThatEndsItsConnectionHasTheHostsOthersTested() {
    List<Connection> connections = new ArrayList<>(connect("host", 4));
    connections.removeLast().kept.closed();
    world.runUntil(() -> !keepAlivesOf(connections).isEmpty(), Duration.ofMinutes(1));
    assertThat(keepAlivesOf(connections)).hasSize(1);

    world.runFor(Sockets.UNACKNOWLEDGED_LIMIT);
    connections.stream().filter(each -> each.sentAt > 0).toList().getFirst().kept.closed();

    assertThat(connections).allMatch(each -> each.keepAliveMillis.size() == 1);
  }

  @Test
  void aClosedConnectionGetsNone() {
    var closed = new Connection("host");
    closed.kept.closed();
    world.runFor(Duration.ofMinutes(5));
    var next = new Connection("host");
    world.runFor(Duration.ofSeconds(26));

    assertThat(closed.keepAliveMillis).isEmpty();
    assertThat(next.keepAliveMillis).hasSize(1);
  }
}
