package io.tallow.influxql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.influxql.plan.KeptSelects;
import io.tallow.influxql.plan.Scope;
import io.tallow.influxql.plan.Shape;
import io.tallow.influxql.plan.Translation;
import io.tallow.influxql.reply.SeriesEncoder;
import io.tallow.influxql.syntax.Parser;
import io.tallow.influxql.syntax.Statement;
import io.tallow.model.TallowException;
import io.tallow.sql.Reads;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.ReadBackend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.SystemTable;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.run.Draining;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a request's statements in turn, and encodes their rows no faster than the client reads.
 *
 * <p>As in InfluxDB, a statement's error stands in its result, and the later statements are not
 * run. A failure that a client must act on, such as one that it should retry, fails the whole
 * request for as long as nothing has been sent.
 */
public final class Reply {
  /** A reply is held back up to this size, so that an error can still set the status. */
  private static final int HELD_BACK_BYTES = 1 << 20;

  /** Encoding more at once would keep other clients waiting for the loop. */
  private static final int PIECE_BYTES = 256 << 10;

  /** Longer text is parsed on another thread, so that it holds up no other client. */
  private static final int LONGEST_PARSED_IN_PLACE = 8192;

  private final Request request;
  private final Reads reads;
  private final ReadBackend backend;
  private final Databases databases;
  private final SqlLimits limits;
  private final KeptSelects kept;
  private final SeriesEncoder encoder;
  private @Nullable Iterator<Statement> statements;

  /** The later pages of the statement that is under way, if one is. */
  private @Nullable Pages pages;

  private boolean mayShowError;
  private boolean hasSent;
  private boolean isEnded;

  Reply(Request request, Reads reads, Databases databases, SqlLimits limits, KeptSelects kept) {
    this.kept = kept;
    this.request = request;
    this.reads = reads;
    this.backend = reads.backend();
    this.databases = databases;
    this.limits = limits;
    this.encoder = request.encoder();
  }

  public String mediaType() {
    return encoder.mediaType();
  }

  /** Whether the last piece has been given. */
  public boolean isEnded() {
    return isEnded;
  }

  /** Gives the next piece. Call it again only after that has arrived and was not the last. */
  public CompletableFuture<ByteBuffer> next() {
    int enough = hasSent ? PIECE_BYTES : HELD_BACK_BYTES;
    return Draining.until(() -> advance(enough).thenApply(_ -> isEnded || encoder.size() >= enough))
        .thenApply(_ -> {
          hasSent = true;
          return encoder.take();
        });
  }

  private CompletableFuture<?> advance(int enoughBytes) {
    return backend
        .step(this::fetch)
        .thenRun(() -> encode(enoughBytes))
        .exceptionallyCompose(this::failed);
  }

  private CompletableFuture<?> fetch() {
    if (statements == null) {
      return parsed().thenCompose(_ -> beginStatement());
    }
    if (pages == null) {
      return beginStatement();
    }
    return encoder.isPageUsedUp() ? pages.next().thenAccept(encoder::start) : completedFuture(this);
  }

  private CompletableFuture<?> parsed() {
    int length = request.text().length() + String.valueOf(request.parameters()).length();
    return (length > LONGEST_PARSED_IN_PLACE
            ? backend.parse(this::parse)
            : completedFuture(parse()))
        .thenAccept(all -> {
          for (Statement statement : all) {
            if (statement instanceof Statement.ChangeDatabase change) {
              databases.check(change);
            }
          }
          statements = all.iterator();
        });
  }

  private List<Statement> parse() {
    try {
      return Parser.parse(request.text(), request.parameters(), limits);
    } catch (TallowException refusal) {
      throw new TallowException(refusal.code(), "error parsing query: " + refusal.getMessage());
    }
  }

  private CompletableFuture<?> beginStatement() {
    if (!requireNonNull(statements).hasNext()) {
      return completedFuture(this);
    }
    Statement statement = statements.next();
    encoder.beginStatement();
    mayShowError = encoder.showsErrors() && !request.overlooksErrors();
    return switch (statement) {
      case Statement.Select select ->
          run((tables, scope) -> Translation.of(select, tables, scope, kept));
      case Statement.Show show -> run((tables, scope) -> Translation.of(show, tables, scope));
      case Statement.ShowDatabases _ -> databases.names().thenAccept(this::showDatabases);
      case Statement.ChangeDatabase change -> {
        // Collectors look only at the status.
        mayShowError &= hasSent;
        yield databases.apply(change).thenRun(() -> show(Result.done("")));
      }
    };
  }

  private CompletableFuture<?> run(BiFunction<Tables, Scope, Supplier<Translation>> translate) {
    Scope scope = new Scope(request.database(), request.policy(), backend.wallNanos(), limits);
    AtomicReference<Shape> latest = new AtomicReference<>();
    return reads
        .run(tables -> {
          Supplier<Translation> rest = translate.apply(tables, scope);
          return () -> {
            Translation translation = rest.get();
            latest.set(translation.shape());
            return translation.planned();
          };
        })
        .thenAccept(result -> {
          encoder.beginRows(requireNonNull(latest.get()), result.columns());
          show(result);
        });
  }

  private void showDatabases(List<String> names) {
    Result result = Result.of(SystemTable.ofText("name", names));
    encoder.beginRows(
        new Shape("databases", false, List.of(), List.of("name"), ZoneOffset.UTC),
        result.columns());
    // Loaders take the first series without looking.
    encoder.showEmptySeries();
    show(result);
  }

  private void show(Result result) {
    encoder.start(result.first());
    pages = result.rest();
  }

  private void encode(int enoughBytes) {
    if (pages != null) {
      encoder.fill(enoughBytes);
      if (!encoder.isPageUsedUp() || !encoder.isLastPage()) {
        return;
      }
      encoder.endStatement();
      pages = null;
      mayShowError = false;
    }
    if (!requireNonNull(statements).hasNext()) {
      end();
    }
  }

  private CompletableFuture<Void> failed(Throwable failure) {
    if (!mayShowError
        || !(TallowException.unwrap(failure) instanceof TallowException error)
        || (!hasSent && error.code().httpStatus() != 400 && error.code().httpStatus() != 404)) {
      return failedFuture(failure);
    }
    encoder.failStatement(error.getMessage());
    for (var rest = requireNonNull(statements); rest.hasNext(); rest.next()) {
      encoder.beginStatement();
      encoder.failStatement("not executed");
    }
    end();
    return completedFuture(null);
  }

  private void end() {
    encoder.end();
    isEnded = true;
  }
}
