package io.tallow.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import io.tallow.procedure.Result;
import io.tallow.simulation.SqlModel.Statement;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Backs up a {@link Simulation}'s tenants amid their statements and its faults, and afterwards
 * compares each restored copy with the tenant's model (S26).
 */
final class RandomBackups {
  private static final String READINGS = "SELECT farm, time, n FROM readings";
  private static final long BUCKET = Duration.ofSeconds(10).toNanos();

  /** {@code first} and {@code last} are the places in its tenant's history that it may hold. */
  private static final class Taken {
    final SqlTenant tenant;
    final String folder;
    final int first;
    int last = Integer.MAX_VALUE;
    Result result;

    Taken(SqlTenant tenant, String folder) {
      this.tenant = tenant;
      this.folder = folder;
      first = tenant.history().size() - 1;
    }
  }

  private final Simulation run;
  private final Path folders;
  private final TextClient client;
  private final List<Taken> backups = new ArrayList<>();

  RandomBackups(Simulation run, Path folders) {
    this.run = run;
    this.folders = folders;
    client = new TextClient(run.world, run.cluster);
  }

  void begin() {
    SqlTenant tenant = run.tenants.get(run.world.random().nextInt(run.tenants.size()));
    var backup = new Taken(tenant, folders.resolve("backup" + backups.size()).toString());
    backups.add(backup);
    start(new Operation.Backup(tenant.database(), backup.folder), backup.folder)
        .thenAccept(result -> {
          backup.result = result;
          // A statement may have committed, and not yet been answered.
          backup.last = tenant.history().size();
        });
  }

  private CompletableFuture<Result> start(Operation operation, String key) {
    var ended = new CompletableFuture<Result>();
    run.operator
        .askARunningGateway(new AdminRequest.StartOperation(operation, key))
        .thenAccept(started -> watch(started.id(), ended));
    return ended;
  }

  private void watch(long id, CompletableFuture<Result> ended) {
    Result result = run.cluster.committed().ledger().result(id);
    if (result != null) {
      ended.complete(result);
    } else {
      run.world.schedule(Duration.ofMillis(20), () -> watch(id, ended));
    }
  }

  /** Call it once the run has ended. Gives how many it has compared. */
  int restoreAndCompare() {
    int compared = 0;
    for (Taken backup : backups) {
      if (backup.result == null) {
        continue;
      }
      if (backup.result.failure() != null) {
        require(backup.result.failure().code().equals("CANCELLED"), backup.result);
        continue;
      }
      String copy = "copy" + compared++;
      var restored = start(new Operation.Restore(copy, backup.folder, null), copy);
      run.world.runUntil(restored::isDone, Duration.ofMinutes(1));
      require(restored.isDone() && restored.join().failure() == null, restored.getNow(null));
      compare(backup, copy);
      client.decide(copy, "DROP DATABASE " + copy);
    }
    return compared;
  }

  private void compare(Taken backup, String copy) {
    List<Statement> history = backup.tenant.history();
    List<Statement> during =
        history.subList(backup.first, Math.min(history.size() - 1, backup.last) + 1);
    Map<String, Map<List<Object>, Long>> found = new HashMap<>();
    history.stream()
        .flatMap(statement -> statement.after().answers().keySet().stream())
        .distinct()
        .forEach(query -> {
          TextClient.Answer answer = client.decide(copy, query);
          if (answer.succeeded()) {
            Map<List<Object>, Long> rows = new HashMap<>();
            for (List<Object> row : answer.rows().rows()) {
              require(rows.put(row.subList(0, row.size() - 1), (Long) row.getLast()) == null, row);
            }
            found.put(query, rows);
          }
        });
    require(
        IntStream.range(0, during.size())
            .anyMatch(i -> matches(found, during.subList(i, during.size()))),
        backup.folder
            + " holds "
            + found
            + ", which none of these left: "
            + during.stream().map(Statement::text).toList());
  }

  /** Whether it is exactly what the first statement left, apart from rows of later plain writes. */
  private static boolean matches(Map<String, Map<List<Object>, Long>> found, List<Statement> from) {
    Map<String, Map<List<Object>, Long>> expected =
        new HashMap<>(from.getFirst().after().answers());
    if (!found.keySet().equals(expected.keySet())) {
      return false;
    }
    Map<List<Object>, Long> readings = new HashMap<>(expected.get(READINGS));
    Set<List<Object>> keys = new HashSet<>(found.get(READINGS).keySet());
    for (int i = 1; i < from.size(); i++) {
      if (from.get(i).isLines()) {
        Map<List<Object>, Long> before = from.get(i - 1).after().answers().get(READINGS);
        Map<List<Object>, Long> after = from.get(i).after().answers().get(READINGS);
        keys.stream()
            .filter(key -> !Objects.equals(before.get(key), after.get(key)))
            .filter(key -> found.get(READINGS).get(key).equals(after.get(key)))
            .forEach(key -> readings.put(key, after.get(key)));
      }
    }
    expected.put(READINGS, readings);
    expected.replaceAll((query, rows) -> query.endsWith("totals") ? totalsOf(readings) : rows);
    return expected.equals(found);
  }

  private static Map<List<Object>, Long> totalsOf(Map<List<Object>, Long> readings) {
    return readings.entrySet().stream()
        .collect(
            groupingBy(
                row ->
                    List.<Object>of(
                        row.getKey().getFirst(), (Long) row.getKey().getLast() / BUCKET * BUCKET),
                summingLong(Map.Entry::getValue)));
  }

  private static void require(boolean holds, Object evidence) {
    if (!holds) {
      throw new AssertionError(Invariant.A_BACKUP_IS_ONE_MOMENT + ": " + evidence);
    }
  }
}
