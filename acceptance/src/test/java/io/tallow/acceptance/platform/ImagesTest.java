package io.tallow.acceptance.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.GatewayOptions;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with TLS, whose nodes start from images. {@code WarmStartTest} covers the tool. */
@Timeout(900)
class ImagesTest {
  @TempDir Path top;

  @Test
  void nodesStartFromImagesThatHoldNothingOfTheirsAndFallBackWithoutThem() throws IOException {
    assumeTrue(Files.isExecutable(Path.of("../warmstart/target/warmstart")), "needs warmstart");
    Path credentials = top.resolve("credentials");
    Programs.run(Programs.tallow(List.of("credentials", "--dir=" + credentials)));
    String token = Files.readString(credentials.resolve("root.token")).strip();
    var cluster = LocalCluster.attach(top.resolve("cluster"));
    try {
      cluster.run(
          "up",
          "--port=" + Ports.freeRange(16),
          "--coordinators=1",
          "--storage=2",
          "--memory=3g",
          "--credentials=" + credentials);
      TallowClient client =
          new TallowClient(cluster.file().http().getFirst())
              .withTls(GatewayOptions.Credentials.trusting(credentials.resolve("ca.crt")))
              .withToken(token);
      client.execute(null, "CREATE DATABASE plant");
      client.store("plant", "turbines,farm=a-farm-of-this-cluster power=1 1000");
      assertThat(cluster.run("status")).doesNotContain("Images");

      makeImages(cluster);
      assertThat(cluster.run("status")).contains("and 3 more started before there were images");
      for (Path image : images(cluster)) {
        String bytes = Files.readString(image, ISO_8859_1);
        String key = Files.readAllLines(credentials.resolve("node.key")).get(1);
        assertThat(Stream.of(token, key, "a-farm-of-this-cluster").filter(bytes::contains))
            .isEmpty();
      }

      blackOutAndWrite(cluster, client, 2);
      String status = cluster.run("status");
      assertThat(status.lines().filter(line -> line.startsWith("Images")))
          .singleElement()
          .asString()
          .matches(
              ".* and 3 more started (from an image|without an image: this system cannot restore.*)");
      assertThat(cluster.folder().resolve("logs/coordinator-1.log"))
          .content()
          .doesNotContain("warmstart");

      // Running nodes have it mapped.
      Path storage = images(cluster).getLast();
      Files.delete(storage);
      Files.writeString(storage, "damaged");
      blackOutAndWrite(cluster, client, 3);
      String reason = "started without an image: the image is damaged";
      assertThat(cluster.run("status")).contains("Images: storage-1, storage-2 " + reason);
      assertThat(cluster.folder().resolve("logs/storage-1.log")).content().contains(reason);
    } finally {
      cluster.down();
    }
  }

  private static void makeImages(LocalCluster cluster) throws IOException {
    try {
      cluster.run("images");
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageFindingMatch("this kernel|cannot read /proc");
      assertThat(cluster.run("status")).doesNotContain("Images");
      abort(refusal.getMessage());
    }
    assertThat(images(cluster)).hasSize(3);
  }

  private static List<Path> images(LocalCluster cluster) throws IOException {
    try (Stream<Path> files = Files.list(cluster.folder().resolve("images"))) {
      return files.sorted().toList();
    }
  }

  private static void blackOutAndWrite(LocalCluster cluster, TallowClient client, int row)
      throws IOException {
    cluster.blackOut();
    cluster.up();
    client.store("plant", "turbines,farm=a-farm-of-this-cluster power=1 " + row * 1000);
    assertThat(client.execute("plant", "SELECT power FROM turbines").rows()).hasSize(row);
  }
}
