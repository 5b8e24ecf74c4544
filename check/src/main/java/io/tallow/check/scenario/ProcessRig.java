package io.tallow.check.scenario;

import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.overlaps.Rig;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A {@link Rig} of real processes, whose clients speak the PostgreSQL protocol. */
final class ProcessRig implements Rig, Closeable {
  private static final String CONNECTION_FAILURE = "08006";

  private final Run run;

  /** By gateway. Opening a connection for each statement would miss the narrow races. */
  private final List<Queue<SqlConnection>> idle =
      List.of(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>());

  private final Queue<CompletableFuture<?>> sent = new ConcurrentLinkedQueue<>();
  private int databases;

  ProcessRig(Run run) {
    this.run = run;
  }

  Rig inNewDatabase() throws IOException {
    close();
    run.awaitHealth();
    databases++;
    run.gateways().execute(null, "CREATE DATABASE " + database() + " WITH (regions = 2)");
    for (int gateway = 0; gateway < idle.size(); gateway++) {
      idle.get(gateway).add(connect(gateway));
    }
    return this;
  }

  @Override
  public String database() {
    return "overlap_" + databases;
  }

  @Override
  public CompletableFuture<Answer> start(int gateway, String statements, Duration timeout) {
    var answer =
        CompletableFuture.supplyAsync(
            () -> send(gateway, statements, timeout), Thread::startVirtualThread);
    sent.add(answer);
    return answer;
  }

  @Override
  public CompletableFuture<Answer> startUnderKey(int gateway, String statements, String key) {
    Gateways.Attempt attempt =
        client -> client.withHeader("Idempotency-Key", key).sql(database(), statements);
    var answer =
        CompletableFuture.supplyAsync(
            () -> answerOf(run.gateways().once(gateway, attempt)), Thread::startVirtualThread);
    sent.add(answer);
    return answer;
  }

  private static Answer answerOf(Gateways.Exchange exchange) {
    Reply reply = exchange.reply();
    String state =
        reply == null ? CONNECTION_FAILURE : reply.succeeded() ? Answer.OK : reply.code();
    return new Answer(state, exchange.call().error(), List.of());
  }

  private Answer send(int gateway, String statements, Duration timeout) {
    try {
      SqlConnection spare = idle.get(gateway).poll();
      SqlConnection connection = spare == null ? open(gateway) : spare;
      if (!timeout.isZero()) {
        connection.send("SET statement_timeout = " + timeout.toMillis());
      }
      Answer answer = connection.send(statements);
      if (answer.succeeded() && timeout.isZero()) {
        idle.get(gateway).add(connection);
      } else {
        // The next statement must inherit no failed transaction and no time limit.
        connection.jdbc().close();
      }
      return answer;
    } catch (SQLException failure) {
      return SqlConnection.failed(failure);
    }
  }

  @Override
  public SqlConnection connect(int gateway) throws IOException {
    try {
      return open(gateway);
    } catch (SQLException failure) {
      throw new IOException(failure);
    }
  }

  private SqlConnection open(int gateway) throws SQLException {
    return new SqlConnection(run.gateways().connect(gateway, database()));
  }

  @Override
  public void sleep(Duration time) throws IOException {
    Pause.sleep(time);
  }

  @Override
  public Closeable hold(String step) throws IOException {
    run.admin().order(Admin.hold(step));
    return () -> run.admin().order(Admin.release(step));
  }

  @Override
  public boolean isAnyHeldAt(String step) throws IOException {
    return !run.admin().heldAt(step).isEmpty();
  }

  @Override
  public boolean isAnyAt(String step) {
    String query =
        "SELECT id FROM system.procedures WHERE step = '%s' AND state NOT IN ('succeeded', 'failed', 'rolled_back')"
            .formatted(step);
    return !send(1, query, Duration.ZERO).rows().isEmpty();
  }

  @Override
  public Closeable pause(int gateway) throws IOException {
    Node node = run.testbed().nodes(Role.GATEWAY).get(gateway);
    return run.faults().begin(FaultKind.PAUSE, node)::end;
  }

  @Override
  public Closeable stallDisks() throws IOException {
    return stall(Role.DISK);
  }

  @Override
  public Closeable stallOwners() throws IOException {
    return stall(Role.STORAGE);
  }

  @Override
  public Closeable stallCoordinators() throws IOException {
    return stall(Role.COORDINATOR);
  }

  private Closeable stall(Role role) throws IOException {
    return run.faults().begin(FaultKind.PAUSE, run.testbed().nodes(role))::end;
  }

  @Override
  public Closeable isolate(int gateway) throws IOException {
    Node node = run.testbed().nodes(Role.GATEWAY).get(gateway);
    return run.faults().begin(FaultKind.ISOLATE, node)::end;
  }

  @Override
  public Closeable delayUnevenly(int gateway) throws IOException {
    Node node = run.testbed().nodes(Role.GATEWAY).get(gateway);
    return run.faults().begin(FaultKind.PACKET_LOSS, node)::end;
  }

  @Override
  public Closeable setClocksBack() throws IOException {
    return run.faults().begin(FaultKind.CLOCK_BEHIND, run.testbed().nodes())::end;
  }

  @Override
  public void moveARegion(String table) throws IOException {
    Rows moves =
        run.gateways()
            .execute(
                null,
                "SELECT r.region_id, n.node FROM system.regions r, system.nodes n WHERE r.database = '%s' AND r.table_name = '%s' AND n.role = 'storage' AND n.node <> r.node"
                    .formatted(database(), table));
    run.admin().order(Admin.move(moves.integer(0, 0), moves.text(0, 1)));
  }

  @Override
  public void compact(String table) throws IOException {
    run.admin().order(Admin.compact(database(), table));
  }

  /** Ends all use of the present database. */
  @Override
  public void close() throws IOException {
    while (!sent.isEmpty()) {
      sent.remove().join();
    }
    for (Queue<SqlConnection> connections : idle) {
      while (!connections.isEmpty()) {
        connections.remove().close();
      }
    }
  }
}
