package io.tallow.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Rows;
import io.tallow.gateway.ingest.LineEncoder;
import io.tallow.gateway.ingest.RowSource;
import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.gateway.query.Backends;
import io.tallow.gateway.query.Latencies;
import io.tallow.gateway.query.Resources;
import io.tallow.gateway.query.SpillSpace;
import io.tallow.gateway.query.Statements;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.influxql.InfluxQl;
import io.tallow.influxql.Request;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.Reads;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends line protocol and SQL through the gateways' real writers and SQL engines. */
final class TextClient {
  static final int NO_REPLY = 0;
  private static final String ROOT = "root";
  private static final Rows NO_ROWS = new Rows(List.of(), List.of());
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** An HTTP status, with the rows of a query or the text and SQLSTATE of an error. */
  record Answer(int status, Rows rows, String error, String sqlState) {
    Answer(int status, Rows rows, String error) {
      this(status, rows, error, "");
    }

    boolean isFinal() {
      return status != NO_REPLY && status != 503;
    }

    boolean succeeded() {
      return status / 100 == 2;
    }
  }

  private record Front(Writer writer, Backends backends, InfluxQl influxQl) {}

  private final World world;
  private final Consumer<Consumer<Router>> onGateway;
  private final SqlEngine engine = new SqlEngine(SqlLimits.DEFAULT);
  private final Map<Router, Front> fronts = new HashMap<>();
  private int keys;
  private String token = ROOT;
  private boolean keysLiterals = true;
  private boolean isLasting = true;
  private Duration patience = TIMEOUT;

  TextClient(World world, SimulatedCluster cluster) {
    this.world = world;
    this.onGateway = cluster::onAnyGateway;
  }

  /** A client of one gateway. */
  TextClient(World world, SimulatedCluster cluster, Machine gateway) {
    this.world = world;
    this.onGateway =
        request -> {
          Router router = cluster.router(gateway);
          router.loop().execute(() -> request.accept(router));
        };
  }

  /** Sends its later statements with this token. */
  TextClient withToken(String secret) {
    token = secret;
    return this;
  }

  /** As with the header {@code Tallow-Literals: unkeyed}. */
  TextClient withUnkeyedLiterals() {
    keysLiterals = false;
    return this;
  }

  /** Its later statements wait for locks as those over HTTP do. */
  TextClient withoutConnection() {
    isLasting = false;
    return this;
  }

  private Session session(Backend backend, String database) {
    var session =
        isLasting ? new Session(backend, database) : Session.ofOneRequest(backend, database);
    session.setKeysLiterals(keysLiterals);
    return session;
  }

  CompletableFuture<Answer> write(String database, String lines) {
    return send(router -> write(router, Job.unmetered(router.loop(), database), lines));
  }

  /** Writes to the job's database through one gateway. Call it on that gateway's loop. */
  CompletableFuture<Answer> write(Router router, Job job, String lines) {
    RowSource rows = LineEncoder.of(Body.copyOf(lines.getBytes(UTF_8)), Precision.NANOSECONDS);
    return frontOf(router)
        .writer()
        .write(job, job.tenant(), rows, router.loop())
        .thenApply(outcome ->
            outcome.refusals().count() == 0
                ? withoutRows(204, "")
                : withoutRows(400, outcome.refusals().describe()))
        .exceptionally(TextClient::failed);
  }

  CompletableFuture<Answer> sql(String database, String statement) {
    return sql(database, statement, null, () -> completedFuture(null));
  }

  /** Asks {@code pause} once the first page is in hand, and reads on when its future completes. */
  CompletableFuture<Answer> sql(
      String database, String statement, String key, Supplier<CompletableFuture<?>> pause) {
    return send(router ->
        frontOf(router)
            .backends()
            .open(token)
            .thenCompose(backend ->
                engine
                    .execute(session(backend, database), statement, key)
                    .thenCompose(result ->
                        router
                            .loop()
                            .adopt(pause.get())
                            .thenCompose(_ -> read(result, result.first(), new ArrayList<>())))
                    .whenComplete((_, _) -> backend.close())));
  }

  /**
   * Its rows have their tags, and then their time in nanoseconds and their columns. As with {@link
   * #sql}, the gateway is not told the text, and so does not blame it for the nodes that are
   * killed.
   */
  CompletableFuture<Answer> influxQl(String database, String statement) {
    var request = new Request(statement, null, database, null, 1, 0, null);
    return send(router ->
        frontOf(router)
            .backends()
            .open(token)
            .thenCompose(backend -> {
              Reads reads = engine.reads(Session.ofOneRequest(backend, database));
              return InfluxQlRows.of(frontOf(router).influxQl().answer(request, reads, null))
                  .whenComplete((_, _) -> backend.close());
            }));
  }

  /** Opens a connection, whose statements share a session. The client must have one gateway. */
  Function<String, Answer> connect(String database) {
    var opened = new CompletableFuture<Session>();
    onGateway.accept(router ->
        frontOf(router)
            .backends()
            .open(token)
            .thenAccept(backend -> opened.complete(new Session(backend, database))));
    Session session = world.await(opened);
    return statement -> world.await(send(_ -> runIn(session, statement)));
  }

  private CompletableFuture<Answer> runIn(Session session, String statement) {
    Session own = session.forStatement(statement);
    return own.backend()
        .step(() ->
            engine
                .parse(own, statement)
                .thenCompose(all -> engine.execute(own, SqlEngine.only(all), List.of())))
        .thenCompose(result -> read(result, result.first(), new ArrayList<>()))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            session.transaction().fail();
          }
          session.transaction().endUnlessInBlock();
          own.backend().close();
        });
  }

  void waitUpTo(Duration limit) {
    patience = limit;
  }

  /** Runs a statement as one step, in which time limits count. */
  CompletableFuture<Answer> timed(String database, String statement) {
    return timed(database, statement, null);
  }

  CompletableFuture<Answer> timed(String database, String statement, String key) {
    return timed(database, statement, key, Duration.ZERO);
  }

  CompletableFuture<Answer> timed(String database, String statement, String key, Duration timeout) {
    return send(router ->
        frontOf(router)
            .backends()
            .open(token)
            .thenCompose(backend -> {
              backend.begin(database, statement, timeout);
              return backend
                  .step(() -> engine.execute(session(backend, database), statement, key))
                  .thenCompose(result -> read(result, result.first(), new ArrayList<>()))
                  .whenComplete((_, _) -> backend.close());
            }));
  }

  /** Sends a statement under one idempotency key until the answer is final. */
  Answer decide(String database, String statement) {
    String key = "text" + keys++;
    return untilDecided(() -> sql(database, statement, key, () -> completedFuture(null)));
  }

  /** For a site that has inherited the other client's keys. */
  void skipKeysOf(TextClient other) {
    keys += other.keys;
  }

  Answer untilDecided(Supplier<CompletableFuture<Answer>> attempt) {
    long limit = world.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (true) {
      Answer answer = world.await(attempt.get());
      if (answer.isFinal()) {
        return answer;
      }
      assertThat(world.nanoTime()).as(answer.error()).isLessThan(limit);
      world.runFor(Duration.ofMillis(100));
    }
  }

  private static CompletableFuture<Answer> read(Result result, Page page, List<List<Object>> rows) {
    for (int row = 0; row < page.size(); row++) {
      List<Object> cells = new ArrayList<>();
      for (Vector column : page.columns()) {
        cells.add(
            column.isNull(row)
                ? null
                : switch (column) {
                  case Vector.Texts texts -> texts.get(row);
                  case Vector.Longs longs -> longs.values()[row];
                  case Vector.Doubles doubles -> doubles.values()[row];
                });
      }
      rows.add(cells);
    }
    if (!page.last()) {
      return result.rest().next().thenCompose(next -> read(result, next, rows));
    }
    var columns =
        result.columns().stream().map(column -> new Rows.Column(column.name(), "")).toList();
    return completedFuture(new Answer(200, new Rows(columns, rows), ""));
  }

  private CompletableFuture<Answer> send(Function<Router, CompletableFuture<Answer>> request) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    world.schedule(patience, () -> answer.complete(withoutRows(NO_REPLY, "no reply")));
    onGateway.accept(router ->
        request.apply(router).exceptionally(TextClient::failed).thenAccept(answer::complete));
    return answer;
  }

  private static Answer failed(Throwable failure) {
    TallowException error = TallowException.of(failure);
    return new Answer(
        error.code().httpStatus(), NO_ROWS, error.getMessage(), error.code().sqlState());
  }

  private static Answer withoutRows(int status, String error) {
    return new Answer(status, NO_ROWS, error);
  }

  private Front frontOf(Router router) {
    return fronts.computeIfAbsent(router, _ -> newFront(world, router));
  }

  static Backends newBackends(World world, Router router, long memoryBytes) {
    return newFront(world, router, memoryBytes).backends();
  }

  private static Front newFront(World world, Router router) {
    return newFront(world, router, 1 << 30);
  }

  private static Front newFront(World world, Router router, long memoryBytes) {
    var door = new Door(router.loop(), 2);
    var writer = new Writer(router, door, 64 << 20);
    var tokens = new Authenticator(router.mirror(), ROOT);
    Loop loop = router.loop();
    var memory = new MemoryBudget("memory", memoryBytes, ErrorCode.LIMIT_EXCEEDED);
    var resources = new Resources(door, new SharedWorkers(loop, 2), memory, memory);
    var statements = new Statements(router, new Latencies(router), Duration.ofDays(1));
    var spills = new SpillSpace(loop, world.machine(router.self().name()).volume());
    return new Front(
        writer,
        new Backends(router, writer, tokens, resources, statements, spills),
        new InfluxQl(SqlLimits.DEFAULT));
  }
}
