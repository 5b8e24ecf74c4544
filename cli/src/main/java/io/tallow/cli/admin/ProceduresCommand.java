package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.client.Reply;
import io.tallow.wire.Reports;
import io.tallow.wire.Reports.Procedure;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows and steers procedures. */
@Command(
    name = "procedures",
    description = "See what schema changes, moves and failovers wait for, or cancel them.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {"  tallow procedures list", "  tallow procedures show 41"})
public final class ProceduresCommand {
  @Command(description = "List the unfinished procedures and the latest finished ones.")
  void list(
      @Option(
              names = "--finished",
              defaultValue = "20",
              paramLabel = "N",
              description = "How many finished ones. Default: 20.")
          int finished,
      @Mixin AdminApi api,
      @Mixin Output output)
      throws IOException {
    print(
        AdminApi.read(api.get("procedures", "finished", finished), Reports.Procedures.class)
            .procedures(),
        output);
  }

  @Command(description = "Show one procedure with its steps and locks.")
  void show(@Parameters(paramLabel = "ID") long id, @Mixin AdminApi api, @Mixin Output output)
      throws IOException {
    Reply reply = api.get("procedures/show", "id", id);
    if (output.isJson()) {
      output.out().println(reply.text());
      return;
    }
    Procedure procedure = AdminApi.read(reply, Procedure.class);
    print(List.of(procedure), output);
    output.remark("");
    output.remark(
        Output.table(
            List.of("step", "started"),
            procedure.steps().stream()
                .map(step ->
                    List.of(step.name(), Instant.ofEpochMilli(step.startedAtMillis()).toString()))
                .toList()));

    List<Reports.Lock> locks =
        AdminApi.read(api.get("procedures", "finished", 0), Reports.Procedures.class).locks();
    Set<String> wanted =
        locks.stream()
            .filter(lock -> lock.procedureId() == id)
            .map(Reports.Lock::name)
            .collect(Collectors.toSet());
    if (!wanted.isEmpty()) {
      output.remark("");
      output.remark(
          Output.table(
              List.of("lock", "mode", "procedure", "granted"),
              locks.stream()
                  .filter(lock -> wanted.contains(lock.name()))
                  .map(
                      lock -> List.of(lock.name(), lock.mode(), lock.procedureId(), lock.granted()))
                  .toList()));
    }
  }

  @Command(description = "Roll a procedure back. It is refused once past its commit point.")
  void cancel(@Parameters(paramLabel = "ID") long id, @Mixin AdminApi api, @Mixin Output output)
      throws IOException {
    api.post("procedures/cancel", "id", id);
    print(
        List.of(AdminApi.read(api.get("procedures/show", "id", id, "wait", 10), Procedure.class)),
        output);
  }

  @Command(description = "Stop a schema change before its next step. It keeps its locks.")
  void suspend(@Parameters(paramLabel = "ID") long id, @Mixin AdminApi api, @Mixin Output output)
      throws IOException {
    print(
        List.of(AdminApi.read(api.post("procedures/suspend", "id", id), Procedure.class)), output);
  }

  @Command(description = "Let a suspended schema change go on.")
  void resume(@Parameters(paramLabel = "ID") long id, @Mixin AdminApi api, @Mixin Output output)
      throws IOException {
    print(List.of(AdminApi.read(api.post("procedures/resume", "id", id), Procedure.class)), output);
  }

  private static void print(List<Procedure> procedures, Output output) {
    output.print(
        List.of("id", "type", "target", "state", "step", "millis", "waiting_for", "error"),
        procedures.stream().map(ProceduresCommand::row).toList());
  }

  private static List<@Nullable Object> row(Procedure each) {
    long end = each.finishedAtMillis() != 0 ? each.finishedAtMillis() : System.currentTimeMillis();
    Long millis = each.steps().isEmpty() ? null : end - each.steps().getFirst().startedAtMillis();
    return Arrays.asList(
        each.id(),
        each.type(),
        each.target(),
        each.state(),
        each.step(),
        millis,
        each.waitingFor(),
        each.error());
  }
}
