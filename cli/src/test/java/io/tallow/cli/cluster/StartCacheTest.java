package io.tallow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.cli.server.NodeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which start-up cache a node is given. */
class StartCacheTest {
  @TempDir Path top;

  private final ClusterFolder folder = new ClusterFolder();

  @BeforeEach
  void install() throws IOException {
    folder.given = top.resolve("host");
    write(top.resolve("tallow.jar"), 100);
  }

  @Test
  void storageAndDiskNodesGetTheirOwnWhereThereIsOne() throws IOException {
    String general = write(top.resolve("tallow.aot"), 200);
    assertThat(flags(NodeKind.STORAGE)).containsExactly(general);

    String own = write(top.resolve("storage.aot"), 200);
    assertThat(flags(NodeKind.STORAGE)).containsExactly(own);
    assertThat(flags(NodeKind.DISK)).containsExactly(own);
    assertThat(flags(NodeKind.GATEWAY)).containsExactly(general);
  }

  @Test
  void aHostsOwnStandsInForAnOutdatedOne() throws IOException {
    write(top.resolve("tallow.aot"), 50);
    assertThat(flags(NodeKind.DISK)).isEmpty();

    String made = write(cache().folder().resolve("tallow.aot"), 200);
    assertThat(made).contains(folder.path().toString());
    assertThat(flags(NodeKind.DISK)).containsExactly(made);
  }

  /** An archive keeps the time at which it was built. */
  @Test
  void aHostsOwnIsNotUsedForAnotherBuildThatLooksOlder() throws IOException {
    write(cache().folder().resolve("tallow.aot"), 200);
    write(top.resolve("tallow.jar"), 150);

    assertThat(flags(NodeKind.DISK)).isEmpty();
  }

  @Test
  void nodesWithZgcGetOnlyOneThatWasMadeForIt() throws IOException {
    String usual = write(top.resolve("tallow.aot"), 200);
    assertThat(cache(true).flags(NodeKind.DISK)).isEmpty();

    String made = write(cache(true).folder().resolve("tallow-zgc.aot"), 200);
    assertThat(cache(true).flags(NodeKind.DISK)).containsExactly(made);
    assertThat(flags(NodeKind.DISK)).containsExactly(usual);
  }

  private StartCache cache() {
    return cache(false);
  }

  private StartCache cache(boolean forZgc) {
    return HostCache.choose(
        folder, new Release(top.resolve("tallow"), top.resolve("tallow.jar")), forZgc);
  }

  private List<String> flags(NodeKind kind) {
    return cache().flags(kind);
  }

  /** Returns the flag that would use the file. */
  private static String write(Path file, long second) throws IOException {
    Files.createDirectories(file.resolveSibling(".").normalize());
    Files.setLastModifiedTime(Files.writeString(file, ""), FileTime.fromMillis(second * 1000));
    return "-XX:AOTCache=" + file;
  }
}
