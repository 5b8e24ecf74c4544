package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.client.HedgedReads;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Role;
import io.tallow.wire.peers.PeerNetwork;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgedReadsTest {
  private final World world = new World(1);
  private final List<Address> disks = Stream.of("a", "b", "c").map(this::startDisk).toList();
  private final Environment reader = world.machine("reader").boot();
  private final HedgedReads reads = new HedgedReads(reader.loop(), reader.network());
  private Duration delay = Duration.ofMillis(600);
  private int requests;
  private boolean isMissing;

  @Test
  void whenAllDisksAreSlowEachReadGoesToOne() {
    read(10);
    requests = 0;

    read(20);

    assertThat(requests).isEqualTo(20);
  }

  @Test
  void onceTheyAreQuickAgainAStalledOneCostsLittle() {
    read(10);
    delay = Duration.ofMillis(1);
    read(40);
    world.runFor(Duration.ofSeconds(20));
    world.machine("a").pause();
    long start = world.nanoTime();

    read(1);

    assertThat(Duration.ofNanos(world.nanoTime() - start)).isLessThan(Duration.ofMillis(50));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void anObjectThatTheOthersLackIsNotAwaitedFromAStalledDisk(String stalled) {
    var peers = new PeerNetwork(reader.loop(), reader.network(), Role.STORAGE);
    peers.serve(_ -> new CompletableFuture<>());
    isMissing = true;
    world.machine(stalled).pause();

    var read =
        new HedgedReads(reader.loop(), peers)
            .read(disks, new DiskRequest.WitnessPact(1, false, null), Duration.ofSeconds(15));

    world.runFor(Duration.ofSeconds(3));
    assertThat(read).isCompletedExceptionally();
    assertThat(TallowException.of(read.exceptionNow()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void read(int times) {
    for (int i = 0; i < times; i++) {
      world.await(
          reads.read(disks, new DiskRequest.WitnessPact(1, false, null), Duration.ofSeconds(3)));
    }
  }

  private Address startDisk(String name) {
    Environment disk = world.machine(name).boot();
    disk.network()
        .serve(_ -> {
          requests++;
          if (isMissing) {
            throw new TallowException(ErrorCode.UNAVAILABLE, "no such object");
          }
          return disk.loop().sleep(delay).thenApply(_ -> new DiskRequest.PactRecord(false));
        });
    return world.machine(name).address();
  }
}
