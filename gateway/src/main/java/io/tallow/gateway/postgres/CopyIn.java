package io.tallow.gateway.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.Load;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Session;
import io.tallow.sql.pgcatalog.PgType;
import io.tallow.sql.syntax.CopyFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One COPY FROM. It takes the connection's messages until its data ends. */
final class CopyIn {
  /** The row that is being read, its cell and their text. */
  private static final int HELD_PER_BYTE = 4;

  private static final int ROWS_IN_A_PAGE = 1000;
  private static final int BYTES_IN_A_PAGE = 256 << 10;

  private final Session session;
  private final Load load;
  private final HangUpProbe probe;
  private final CopyDecoder decoder;
  private final List<ValueType> types;
  private final CompletableFuture<Long> outcome = new CompletableFuture<>();
  private final List<Page> full = new ArrayList<>();

  /** Neighbouring rows mostly share their time or their tags, which are then read only once. */
  private final @Nullable String[] lastCells;

  private final @Nullable Object[] lastValues;
  private List<VectorBuilder> columns;
  private long pageBytes;
  private long charged;
  private boolean working;
  private @Nullable Throwable stopped;

  /** The session is the statement's own. */
  CopyIn(Session session, Load load, CopyFormat format, HangUpProbe probe) {
    this.probe = probe;
    this.session = session;
    this.load = load;
    types = load.columns().stream().map(column -> ValueType.of(column)).toList();
    columns = emptyColumns();
    lastCells = new String[types.size()];
    lastValues = new Object[types.size()];
    decoder =
        format.kind() == CopyFormat.Kind.BINARY
            ? new BinaryCopyDecoder(
                load.columns().stream().map(ValueType::shownFor).map(PgType::of).toList())
            : new TextCopyDecoder(format, load.columns().stream().map(Column::name).toList());
  }

  /** The number of rows, once all are stored. */
  CompletableFuture<Long> outcome() {
    return outcome;
  }

  long bytesWhileWaiting() {
    return working ? 0 : load.memory().held();
  }

  boolean isLarge() {
    return load.isLarge();
  }

  /** Runs {@code ready} once it can take another message, unless the COPY has ended. */
  void take(Message message, Runnable ready) {
    working = true;
    session
        .backend()
        .step(() -> work(message))
        .whenComplete((count, failure) -> {
          working = false;
          if (failure == null && count.isPresent()) {
            outcome.complete(count.get());
          } else if (failure != null || stopped != null) {
            stop(failure != null ? failure : requireNonNull(stopped));
          } else {
            ready.run();
          }
        });
  }

  /** Takes effect at the next message or between two writes. */
  void cancel() {
    session.cancel();
  }

  /** Ends the COPY, and drops the rows that have yet to reach a log. */
  void abandon() {
    stop(Session.cancelled());
    session.backend().close();
  }

  /** For a connection that is about to close. Adds what has become of the rows to the reason. */
  String breakOff(String reason) {
    var cancelled = new TallowException(ErrorCode.CANCELLED, reason);
    stopped = cancelled;
    return load.abandon(cancelled).getMessage();
  }

  /** Ends the COPY, as soon as no write is under way. */
  void stop(Throwable reason) {
    stopped = reason;
    if (!working && !outcome.isDone()) {
      outcome.completeExceptionally(load.abandon(reason));
    }
  }

  private CompletableFuture<Optional<Long>> work(Message message) {
    if (session.cancellations() > 0) {
      throw Session.cancelled();
    }
    return switch (message.type()) {
      case 'd' -> {
        long needed =
            HELD_PER_BYTE * ((long) decoder.pending.size() + message.length() + BYTES_IN_A_PAGE);
        load.memory().charge(Math.max(0, needed - charged));
        charged = Math.max(charged, needed);
        decode(() -> decoder.add(message.all(), this::addRow));
        yield handOver().thenApply(_ -> Optional.empty());
      }
      case 'c' -> {
        decode(() -> decoder.finish(this::addRow));
        endPage();
        yield handOver().thenCompose(_ -> load.finish()).thenApply(Optional::of);
      }
      case 'f' ->
          throw new TallowException(
              ErrorCode.CANCELLED, "COPY from stdin failed: " + message.text());
      // A client that does not know that its statement is a COPY sends these behind it.
      case 'H', 'S' -> completedFuture(Optional.empty());
      default ->
          throw Message.violation(
              "unexpected message type " + (int) message.type() + " during COPY from stdin");
    };
  }

  private void decode(Runnable decoding) {
    try {
      decoding.run();
    } catch (TallowException bad) {
      throw new TallowException(
          bad.code(), "COPY, line " + (decoder.rows + 1) + ": " + bad.getMessage());
    }
  }

  private void addRow(List<@Nullable String> cells) {
    load.check(position -> cells.get(position) == null);
    for (int position = 0; position < types.size(); position++) {
      String cell = cells.get(position);
      if (!Objects.equals(cell, lastCells[position])) {
        lastValues[position] = cell == null ? null : valueOf(cell, position);
        lastCells[position] = cell;
      }
      columns.get(position).addValue(lastValues[position]);
      pageBytes += Long.BYTES + (cell == null ? 0 : cell.length());
    }
    if (columns.getFirst().size() == ROWS_IN_A_PAGE || pageBytes >= BYTES_IN_A_PAGE) {
      endPage();
    }
  }

  private @Nullable Object valueOf(String cell, int position) {
    ValueType type = types.get(position);
    try {
      Column column = load.columns().get(position);
      ZoneId zone = session.settings().zone();
      return column.declared() == null
          ? ValueText.read(type, cell, zone)
          : Values.of(StoredValues.parse(column, cell, zone));
    } catch (TallowException bad) {
      throw new TallowException(
          bad.code(),
          "column \"" + load.columns().get(position).name() + "\": " + bad.getMessage());
    }
  }

  private void endPage() {
    full.add(
        new Page(
            columns.stream().map(VectorBuilder::build).toList(), columns.getFirst().size(), false));
    columns = emptyColumns();
    pageBytes = 0;
  }

  private List<VectorBuilder> emptyColumns() {
    return types.stream().map(type -> new VectorBuilder(type, 8)).toList();
  }

  private CompletableFuture<?> handOver() {
    CompletableFuture<?> added = completedFuture(this);
    for (Page page : full) {
      added = added.thenCompose(_ -> load.add(page));
    }
    full.clear();
    if (!added.isDone()) {
      probe.send();
    }
    return added;
  }
}
