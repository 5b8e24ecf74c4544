package io.tallow.check.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import picocli.CommandLine.Command;

/** A copy of a cluster inherits its backups, and can reach their folder (S17). */
@Command(
    name = "copied-backups",
    description = "Copies a cluster with one backup running and one queued. Both clusters go on.")
final class CopiedBackups extends Scenario {
  private static final String DATABASE = "copied";

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(new Trial("copied-backups", setup, load, seed, CopiedBackups::play));
  }

  private static Assessment play(Run run) throws IOException {
    Testbed testbed = run.testbed();
    String folder = URLEncoder.encode(testbed.dataFolder().resolve("backups").toString(), UTF_8);
    var original = new Side(run.gateways(), run.admin(), folder);
    original.gateways().execute(null, "CREATE DATABASE " + DATABASE + " WITH (regions = 1)");
    original.store("shared");
    original.admin().order(original.backup());

    // Paused owners keep the first backup from ending, and so the second from beginning.
    Active pause = run.faults().begin(FaultKind.PAUSE, testbed.nodes(Role.STORAGE));
    String running = original.startBackup();
    original.await(running, "step = 'copy'");
    String queued = original.startBackup();
    original.send(Admin.suspend(queued));
    original.send(Admin.suspend(running));
    Active blackout = run.faults().begin(FaultKind.KILL, testbed.nodes());
    pause.end();
    List<Node> copies = testbed.startACopyOf(testbed.nodes());
    run.say(blackout.end().describe());
    run.awaitHealth();
    var gateways =
        new Gateways(
            copies.stream()
                .filter(node -> node.role() == Role.GATEWAY)
                .map(node -> new TallowClient(testbed.statusUrl(node)))
                .toList());
    var copy = new Side(gateways, new Admin(gateways), folder);

    original.store("original");
    original.admin().order(Admin.flush(DATABASE, "early"));
    copy.store("copy");
    // The two clusters now have different objects under the same names.
    copy.admin().order(Admin.flush(DATABASE, "early"));
    String error = copy.finish(running);
    run.expect(error.isEmpty(), "the copy's backup failed: " + error);
    run.expect(
        !original.finish(running).isEmpty(), "the running backup succeeded in both clusters");
    error = original.finish(queued);
    run.expect(error.isEmpty(), "the original's next backup failed: " + error);
    String refusal = copy.finish(queued);
    run.expect(refusal.contains("before this backup began"), "the copy ran the queued backup");
    for (Node node : copies) {
      testbed.destroy(node);
    }
    for (int number : List.of(2, 3)) {
      List<String> rows = original.restore(number);
      run.expect(
          rows.equals(List.of(number == 2 ? "copy" : "original", "shared")),
          "backup " + number + " has " + rows);
    }
    return Assessment.NONE;
  }

  /** One of the two clusters. */
  private record Side(Gateways gateways, Admin admin, String folder) {
    String backup() {
      return "backup?db=" + DATABASE + "&incremental=true&keep=2&folder=" + folder;
    }

    String startBackup() throws IOException {
      send(backup() + "&wait=0");
      return admin.procedures("type = 'backup'").getLast();
    }

    /** Gives the error, or nothing. */
    String finish(String backup) throws IOException {
      if (admin.unfinishedProcedures().contains(backup)) {
        send(Admin.resume(backup));
      }
      await(backup, "state NOT IN ('queued', 'running')");
      return admin
          .texts("SELECT coalesce(error, '') FROM system.procedures WHERE id = " + backup)
          .getFirst();
    }

    List<String> restore(int number) throws IOException {
      admin.order("restore?db=restored" + number + "&number=" + number + "&folder=" + folder);
      return admin.texts("SELECT k FROM restored" + number + ".early ORDER BY k");
    }

    void await(String backup, String condition) throws IOException {
      Pause.until(
          "backup " + backup + " to have " + condition,
          Run.RECOVERY_LIMIT,
          () -> admin.procedures(condition).contains(backup));
    }

    void store(String key) throws IOException {
      gateways
          .untilDecided(client -> client.write(DATABASE, "early,k=" + key + " v=1 1"))
          .orThrow();
    }

    void send(String order) throws IOException {
      gateways.untilDecided(Admin.ordering(order)).orThrow();
    }
  }
}
