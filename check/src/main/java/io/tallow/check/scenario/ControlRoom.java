package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.PAUSE;
import static java.util.Objects.requireNonNull;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.controlroom.FleetModel;
import io.tallow.check.controlroom.Question;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/**
 * Work that storage nodes do on whole series must not depend on where or how the rows are stored.
 */
@Command(
    name = "control-room",
    description =
        "Compares random joins, windows, percentiles and time-weighted aggregates with a model, through failovers.")
final class ControlRoom extends Scenario {
  private static final String DATABASE = "control";
  private static final int ROUNDS = 4;
  private static final int QUESTIONS = 60;

  @Override
  List<Trial> trials() {
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(
        new Trial("control-room", Testbed.Setup.of(ClusterShape.SMALL), load, seed, this::play));
  }

  private Assessment play(Run run) throws IOException {
    var model = new FleetModel(new SplittableRandom(seed));
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE);
    for (String statement : model.definitions()) {
      run.gateways().execute(DATABASE, statement);
    }
    for (int round = 0; round < ROUNDS; round++) {
      write(run, model.nextLines());
      run.admin()
          .order(
              round % 2 == 0 ? Admin.flush(DATABASE, "fleet") : Admin.compact(DATABASE, "fleet"));
      write(run, model.nextLines());
      askThroughAFault(
          run,
          Stream.generate(model::nextQuestion).limit(QUESTIONS).toList(),
          round < ROUNDS / 2 ? FaultKind.KILL : PAUSE);
    }
    return (_, _) -> ROUNDS * QUESTIONS + " answers were compared";
  }

  private static void write(Run run, String lines) throws IOException {
    run.gateways().untilDecided(client -> client.write(DATABASE, lines)).orThrow();
  }

  private static void askThroughAFault(Run run, List<Question> questions, FaultKind kind)
      throws IOException {
    String owner =
        run.admin()
            .texts(
                "SELECT node FROM system.regions WHERE database = '%s' AND table_name = 'fleet'"
                    .formatted(DATABASE))
            .getFirst();
    var fault = new AtomicReference<Active>();
    Parallel.forEach(
        IntStream.range(0, QUESTIONS).boxed().toList(),
        4,
        number -> {
          if (number == QUESTIONS / 3) {
            fault.set(run.faults().begin(kind, run.testbed().node(owner)));
          }
          Question question = questions.get(number);
          String mistake = question.mistakeIn(run.gateways().execute(DATABASE, question.sql()));
          run.expect(mistake == null, String.valueOf(mistake));
        });
    requireNonNull(fault.get()).end();
    run.awaitHealth();
  }
}
