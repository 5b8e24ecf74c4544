package io.tallow.check.scenario;

import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.FaultFile;
import io.tallow.check.promises.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The checking pass alone. */
@Command(name = "history", description = "Checks a recorded history again, and writes its report.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class RecordedHistory implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "Holds " + History.FILE_NAME + ".")
  private Path folder;

  @Option(
      names = "--fault-file",
      paramLabel = "FILE",
      description = "Lines of START END KIND HOST...")
  private @Nullable Path faultFile;

  @Override
  public Integer call() throws IOException {
    if (!Files.exists(folder.resolve(History.FILE_NAME))) {
      throw new IOException(folder + " holds no " + History.FILE_NAME);
    }
    List<Fault> faults = faultFile == null ? List.of() : FaultFile.read(faultFile);
    Outcome outcome = Outcome.judge("history", folder, faults, Trial.Assessment.NONE);
    spec.commandLine().getOut().println(outcome.text());
    return outcome.passed() ? 0 : 1;
  }
}
