package io.tallow.sql;

import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs statements against a {@link MemoryBackend}, and gives each row as a line of text. */
final class Client {
  final MemoryBackend backend = new MemoryBackend();
  final Session session = new Session(backend, "north");
  private final SqlEngine engine;

  Client() {
    this(SqlLimits.DEFAULT);
  }

  Client(SqlLimits limits) {
    engine = new SqlEngine(limits);
  }

  Result start(String sql) {
    return await(engine.execute(session, sql, null));
  }

  List<String> run(String sql) {
    return rows(start(sql));
  }

  /** Runs it as PostgreSQL's protocol does, where a transaction can span several calls. */
  List<String> runInSession(String sql) {
    return rows(
        await(engine.execute(session, await(engine.parse(session, sql)).getFirst(), List.of())));
  }

  /** Runs it as in a batch, where the gateway does all but the simplest steps itself. */
  List<String> runOnGateway(String sql) {
    session.setWaitingRows(session.newTrial(Set.of()));
    try {
      return run(sql);
    } finally {
      session.setWaitingRows(null);
    }
  }

  /** The names of its columns, as a driver asks for them before it sends any parameter. */
  List<String> describe(String sql) {
    return await(engine.describe(session, await(engine.parse(session, sql)).getFirst(), List.of()))
        .columns()
        .stream()
        .map(ResultColumn::name)
        .toList();
  }

  static List<String> rows(Result result) {
    List<String> lines = new ArrayList<>();
    for (Page page = result.first(); ; page = await(result.rest().next())) {
      for (int row = 0; row < page.size(); row++) {
        StringJoiner line = new StringJoiner("|");
        for (int column = 0; column < result.columns().size(); column++) {
          Vector values = page.column(column);
          ValueType type = result.columns().get(column).type();
          line.add(
              values.isNull(row) ? "null" : ValueText.format(type, values, row, ZoneOffset.UTC));
        }
        lines.add(line.toString());
      }
      if (page.last()) {
        return lines;
      }
    }
  }

  TallowException failure(String sql) {
    try {
      throw new AssertionError(sql + " gave " + run(sql));
    } catch (TallowException expected) {
      return expected;
    }
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      if (TallowException.unwrap(failure) instanceof TallowException coded) {
        throw coded;
      }
      throw failure;
    }
  }
}
