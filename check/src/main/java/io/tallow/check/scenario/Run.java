package io.tallow.check.scenario;

import io.tallow.check.faults.Injector;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.Workload;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** What a scenario works with: a healthy cluster under recorded load. */
record Run(
    Testbed testbed,
    Injector faults,
    Gateways gateways,
    Admin admin,
    Workload workload,
    Recorder recorder,
    Consumer<String> progress) {
  static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);

  /** Fails the run, but lets it go on. */
  void expect(boolean condition, String otherwise) {
    if (!condition) {
      recorder.report(Promise.SCENARIO, otherwise);
    }
  }

  void say(String text) {
    progress.accept(text);
  }

  void waitSeconds(int seconds) throws IOException {
    Pause.sleep(Duration.ofSeconds(seconds));
  }

  Node leader() throws IOException {
    return testbed.node(admin.leader());
  }

  Node busiestStorage() throws IOException {
    return testbed.node(admin.busiestStorage());
  }

  void awaitService() throws IOException {
    if (!workload.awaitService(RECOVERY_LIMIT)) {
      throw new IOException(
          "some region did not serve within " + RECOVERY_LIMIT.toSeconds() + " s");
    }
  }

  /** Waits until every region serves and every node is up, which includes having caught up. */
  void awaitHealth() throws IOException {
    awaitNodes(testbed, admin);
    awaitService();
    // A node that has only just been struck may have been listed as up from before.
    awaitNodes(testbed, admin);
  }

  static void awaitNodes(Testbed testbed, Admin admin) throws IOException {
    awaitNodes(testbed.nodes(), admin);
  }

  static void awaitNodes(List<Node> nodes, Admin admin) throws IOException {
    var missing = new AtomicReference<>(List.of("system.nodes"));
    try {
      Pause.until(
          "all nodes to be up",
          RECOVERY_LIMIT,
          () -> {
            List<String> up = admin.nodesUp();
            List<String> down =
                nodes.stream().map(Node::name).filter(name -> !up.contains(name)).toList();
            missing.set(down);
            return down.isEmpty();
          });
    } catch (IOException late) {
      throw new IOException(late.getMessage() + ", missing " + missing.get(), late);
    }
  }

  /** Once clients have stopped, every procedure must finish and leave no lock behind. */
  void awaitIdleExcept(List<String> frozen) throws IOException {
    Pause.until(
        "all procedures to finish and release their locks",
        RECOVERY_LIMIT,
        () ->
            frozen.containsAll(admin.unfinishedProcedures())
                && frozen.containsAll(admin.texts("SELECT procedure_id FROM system.locks")));
  }
}
