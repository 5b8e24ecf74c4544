package io.tallow.check.scenario;

import io.tallow.check.faults.PrivateNetwork;
import io.tallow.check.promises.history.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A subcommand of {@code tallow check}: runs its trials, and exits with 1 if any fails. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
abstract class Scenario implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      description = "Where histories, reports and logs go. Default: a new temporary folder.")
  private @Nullable Path folder;

  @Option(names = "--seed", description = "Decides the load and the faults. Default: 1.")
  long seed = 1;

  @Option(names = "--no-namespaces", description = "Stay on loopback, and drop no packets.")
  private boolean noNamespaces;

  abstract List<Trial> trials();

  /** Whether the scenario drops packets where it can. */
  boolean dropsPackets() {
    return false;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    // A private network also keeps parallel runs from taking each other's ports.
    if (!noNamespaces && !PrivateNetwork.isEntered()) {
      if (PrivateNetwork.isAvailable()) {
        return PrivateNetwork.repeatInside(spec);
      }
      if (dropsPackets()) {
        say("Skipping partitions: they need network namespaces, ip and nft.");
      }
    }
    Path parent = outputFolder();
    List<Trial> trials = trials();
    int passed = 0;
    int faults = 0;
    for (Trial trial : trials) {
      say("Running " + trial.name());
      Outcome outcome =
          trial.run(
              unused(parent.resolve(trial.name().replace(' ', '-'))),
              text -> say(RunClock.format(RunClock.now()) + " " + text));
      say(outcome.text());
      passed += outcome.passed() ? 1 : 0;
      faults += outcome.faults();
    }
    if (trials.size() > 1) {
      say("%d of %d runs passed, with %d faults in all".formatted(passed, trials.size(), faults));
    }
    return passed == trials.size() ? 0 : 1;
  }

  /** For a scenario that means nothing without dropped packets. */
  void requirePrivateNetwork() {
    if (!PrivateNetwork.isEntered()) {
      throw new ParameterException(
          spec.commandLine(), "this scenario needs network namespaces, ip and nft");
    }
  }

  Path outputFolder() throws IOException {
    return folder == null
        ? Files.createTempDirectory("tallow-check-")
        : Files.createDirectories(folder);
  }

  /** The evidence of an earlier run is never overwritten. */
  static Path unused(Path path) throws IOException {
    if (Files.exists(path)) {
      throw new IOException(
          path + " is left from an earlier run; remove it or choose another --dir");
    }
    return path;
  }

  CommandSpec spec() {
    return spec;
  }

  void say(String text) {
    spec.commandLine().getOut().println(text);
    spec.commandLine().getOut().flush();
  }
}
