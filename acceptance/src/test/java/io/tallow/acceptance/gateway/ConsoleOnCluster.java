package io.tallow.acceptance.gateway;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;

/** A browser and a secured cluster, which the tests of one class share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleOnCluster {
  ConsolePage page;
  SecuredCluster cluster;
  TallowClient root;

  void start(ClusterShape shape, Path folder) throws Exception {
    page = new ConsolePage(folder);
    cluster = SecuredCluster.start(shape, folder);
    root = cluster.root();
  }

  @AfterAll
  void stop() throws IOException {
    try (var _ = cluster;
        var _ = page) {
      // Both are closed, even if one fails.
    }
  }

  void signIn(String token) {
    page.signIn(root.url(), token);
  }
}
