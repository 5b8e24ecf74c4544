package io.tallow.check.faults;

import io.tallow.client.Folders;
import io.tallow.client.Pause;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Moves some ports of the private network behind a wire that delays their packets. The wire is
 * VDE's, since many kernels lack netem.
 */
public final class SlowLink {
  /** Each way, so that a round trip takes 300 ms longer. */
  private static final int DELAY_MILLIS = 150;

  private SlowLink() {}

  public static boolean isAvailable() {
    String trial = "command -v vde_switch && command -v wirefilter && ip tuntap add trial mode tap";
    return Slowdowns.succeeds(PrivateNetwork.enterCommand(List.of("sh", "-c", trial)));
  }

  static Closeable insert(String name, List<String> ports) throws IOException {
    Path folder = Files.createTempDirectory("tallow-wire");
    PrivateNetwork.shell(
        "ip link add " + name + " up type bridge",
        "ip tuntap add " + name + "a mode tap",
        "ip tuntap add " + name + "b mode tap",
        "ip link set " + name + "a txqueuelen 20000 master " + name + " up",
        "ip link set " + name + "b txqueuelen 20000 master hub up");
    Closeable wire =
        Slowdowns.untilInputEnds(
            ("vde_switch --hub --tap %1$sa --sock %2$s/hub <&0 &"
                    + " until [ -S %2$s/hub/ctl ]; do kill -0 $! || exit; sleep 0.02; done;"
                    + " wirefilter -v %2$s/hub:tap://%1$sb -d %3$d; wait")
                .formatted(name, folder, DELAY_MILLIS));
    Pause.until(
        "the slow wire",
        Duration.ofSeconds(30),
        () -> !PrivateNetwork.shell("ip link show " + name + "b").contains("NO-CARRIER"));
    enslave(ports, name);
    return () -> {
      enslave(ports, "hub");
      wire.close();
      PrivateNetwork.shell(
          "ip link delete " + name + "a", "ip link delete " + name + "b", "ip link delete " + name);
      Folders.delete(folder);
    };
  }

  private static void enslave(List<String> ports, String bridge) throws IOException {
    PrivateNetwork.shell(
        ports.stream()
            .map(port -> "ip link set " + port + " master " + bridge)
            .toArray(String[]::new));
  }
}
