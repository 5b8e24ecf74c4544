package io.tallow.transfer;

import io.tallow.client.Parallel;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file as rows of a table.
 *
 * @param time the position of the time, or -1 for a table without one
 * @param sources one for each tag, and then one for each field
 */
record ParquetRows(
    ParquetFile file, TableShape shape, int time, List<Source> sources, CsvOptions options)
    implements FileRows {
  private static final Instant TOO_EARLY = Instant.EPOCH.plusNanos(Long.MIN_VALUE);
  private static final Instant TOO_LATE = Instant.EPOCH.plusNanos(Long.MAX_VALUE);

  /** A column's position in the file, and where it goes in the table. */
  record Source(int position, TableColumn column, boolean mayRound) {}

  @Override
  public long count() {
    return file.count();
  }

  @Override
  public String place() {
    return "row";
  }

  @Override
  public boolean hasFractions(int field) {
    return shape.fields().get(field).type() == ValueType.DOUBLE;
  }

  @Override
  public boolean assumedUtc() {
    return time >= 0 && options.zone == null && file.columns().get(time).isLocal();
  }

  @Override
  public <T> void forEach(Function<Row, T> preparation, Parallel.Action<List<Prepared<T>>> taker)
      throws IOException {
    var batches = new InOrder<>(InOrder.USEFUL_THREADS, taker);
    file.read(batch -> batches.start(() -> prepare(batch, preparation)));
    batches.finish();
  }

  private <T> List<Prepared<T>> prepare(ParquetFile.Batch batch, Function<Row, T> preparation)
      throws TransferException {
    var prepared = new ArrayList<Prepared<T>>(batch.rows().size());
    for (List<@Nullable Object> values : batch.rows()) {
      long number = batch.firstNumber() + prepared.size();
      Row row = row(values, number);
      prepared.add(new Prepared<>(row, number, preparation.apply(row)));
    }
    return prepared;
  }

  private Row row(List<@Nullable Object> values, long number) throws TransferException {
    var cells = new ArrayList<@Nullable String>(sources.size());
    for (Source source : sources) {
      Object value = values.get(source.position);
      cells.add(value == null ? null : cell(value, source, number));
    }
    List<@Nullable String> tags = cells.subList(0, shape.tags().size());

    Instant instant = time < 0 ? Instant.EPOCH : instant(values.get(time), number);
    if (!instant.isAfter(TOO_EARLY) || !instant.isBefore(TOO_LATE)) {
      throw new TransferException(
          "row %d: %s is outside the years 1678 to 2261".formatted(number, instant));
    }
    return new Row(instant, tags, cells.subList(tags.size(), cells.size()));
  }

  private String cell(Object value, Source source, long number) throws TransferException {
    ParquetColumn own = file.columns().get(source.position);
    TableColumn column = source.column;
    // A collector's tags are text, whatever they hold.
    boolean isTextOfTag = own.type() == ValueType.TEXT && shape.tags().contains(column);
    if (!isTextOfTag && !own.suits(column.type())) {
      throw column.misfit("row " + number, value.toString());
    }
    try {
      return column.fit(own.spell(value, column.type(), source.mayRound));
    } catch (TallowException | ArithmeticException _) {
      throw column.misfit("row " + number, value.toString());
    }
  }

  private Instant instant(@Nullable Object value, long number) throws TransferException {
    return switch (value) {
      case Instant instant -> instant;
      case LocalDate date -> date.atStartOfDay(options.zoneOrUtc()).toInstant();
      case LocalDateTime local -> inZone(local, number);
      case null, default -> throw new TransferException("row %d has no time".formatted(number));
    };
  }

  private Instant inZone(LocalDateTime local, long number) throws TransferException {
    List<ZoneOffset> offsets = options.zoneOrUtc().getRules().getValidOffsets(local);
    if (offsets.isEmpty()) {
      throw new TransferException("row %d: a clock change skips %s".formatted(number, local));
    }
    if (offsets.size() > 1 && options.repeatedHour == null) {
      throw new TransferException(
          "row %d: a clock change repeats %s; give --repeated-hour earlier or later"
              .formatted(number, local));
    }
    boolean later = options.repeatedHour == RepeatedHours.Choice.LATER;
    return local.toInstant(later ? offsets.getLast() : offsets.getFirst());
  }
}
