package io.tallow.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a coordinator's name and port lead: an IP address in one network stack of one running
 * kernel. Only one process can listen there, so a copy that runs beside its original is in another
 * place, whatever names it keeps (S17). So is a machine that has rebooted, which a clone cannot be
 * told from.
 */
final class Place {
  private static final Logger LOG = LoggerFactory.getLogger(Place.class);
  private static final String FILE = "place";

  private final Path file;
  private final String present;

  Place(Path folder, String host) {
    file = folder.resolve(FILE);
    present =
        String.join(
            " ",
            orUnknown(() -> InetAddress.getByName(host).getHostAddress()),
            orUnknown(() -> Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString()),
            orUnknown(() -> Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()));
  }

  /** Whether the folder may have last run in another. Releases up to 0.3.0 left no note. */
  boolean isNew() throws IOException {
    return Files.notExists(file)
        || !Arrays.equals(Files.readAllBytes(file), present.getBytes(UTF_8));
  }

  /** A full disk must not stop the coordinator. Its next start tries again. */
  void note() {
    try {
      DurableFiles.replace(file, present);
    } catch (IOException failure) {
      LOG.warn("cannot write {}: {}", file, failure.toString());
    }
  }

  private static String orUnknown(Callable<String> part) {
    try {
      return part.call();
    } catch (Exception _) {
      return "unknown";
    }
  }
}
