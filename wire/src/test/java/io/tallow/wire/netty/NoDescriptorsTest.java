package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Address;
import io.tallow.wire.PeerRequest;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A loop's timers and calls are not safe for other threads. */
@Timeout(120)
class NoDescriptorsTest {
  @Test
  void aCallForWhichNoSocketCanBeMadeFailsOnItsLoop() throws IOException {
    Process child =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 400 && exec \"$@\"",
                "-",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                NoDescriptorsTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(child.inputReader().lines()).contains("failed on the loop: true");
  }

  static void main() throws IOException {
    try (var loop = new NettyLoop("caller")) {
      NettyNetwork network =
          new Transport(Optional.empty()).network(loop, new Address(Transport.IN_PROCESS, 0));
      Address nobody;
      try (var free = new ServerSocket(0)) {
        nobody = new Address("127.0.0.1", free.getLocalPort());
      }
      // This loads the classes while their files can be opened.
      failsOnLoop(loop, network, nobody);
      List<FileInputStream> files = new ArrayList<>();
      try {
        while (files.size() < 1000) {
          files.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException _) {
        System.out.println("failed on the loop: " + failsOnLoop(loop, network, nobody));
      }
      for (FileInputStream file : files) {
        file.close();
      }
    }
  }

  private static boolean failsOnLoop(NettyLoop loop, NettyNetwork network, Address to) {
    return CompletableFuture.completedFuture(to)
        .thenComposeAsync(
            address ->
                network
                    .call(address, new PeerRequest.Ping(), Duration.ofSeconds(30))
                    .handle((_, failure) -> failure != null && loop.eventLoop().inEventLoop()),
            loop)
        .join();
  }
}
