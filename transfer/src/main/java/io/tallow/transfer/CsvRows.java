package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.Objects.requireNonNull;

import io.tallow.client.Parallel;
import io.tallow.gateway.results.Formulas;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.transfer.CsvFile.Line;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A surveyed file, as rows of a table.
 *
 * @param sources one for each tag, and then one for each field
 * @param missing what stands for no value in a column that is not text
 * @param missingText the same for text, where NA or None may well be meant
 * @param skipped the lines of bad rows that the user chose to leave out
 */
record CsvRows(
    CsvHeader header,
    TableShape shape,
    TimeSpelling times,
    RepeatedHours repeatedHours,
    @Nullable Periods periods,
    boolean assumedUtc,
    List<Source> sources,
    Set<String> missing,
    Set<String> missingText,
    BitSet skipped,
    long count)
    implements FileRows {

  /**
   * Where a column's cells are, and how their numbers are written.
   *
   * @param unit what is written with each number, if anything
   * @param fractions whether it has any, and so is a measurement and not a code
   * @param mayRound whether the user has chosen doubles, if that is its type
   * @param missingNumbers those that stand for no value, however they are spelled
   */
  record Source(
      TableColumn column,
      int position,
      NumberStyle style,
      @Nullable String unit,
      boolean fractions,
      boolean mayRound,
      List<String> missingNumbers) {
    /** Among numbers with a unit, only a zero or a mark for no value may go without. */
    @Nullable String number(String text) {
      String bare = style.read(text, column.type() == ValueType.NUMERIC);
      if (unit == null || text.equals("0") || (bare != null && isMissing(bare))) {
        return bare;
      }
      Quantity quantity = Quantity.of(text);
      return quantity != null && unit.equals(quantity.unit())
          ? style.read(quantity.number())
          : null;
    }

    boolean isMissing(String number) {
      return !missingNumbers.isEmpty() && missingNumbers.contains(NumberStyle.shortest(number));
    }
  }

  @Override
  public String place() {
    return "line";
  }

  @Override
  public boolean hasFractions(int field) {
    return sources.get(shape.tags().size() + field).fractions();
  }

  @Override
  public <T> void forEach(Function<Row, T> preparation, Parallel.Action<List<Prepared<T>>> taker)
      throws IOException {
    header.file().readBatches(InOrder.USEFUL_THREADS, batch -> prepare(batch, preparation), taker);
  }

  private <T> List<Prepared<T>> prepare(List<Line> batch, Function<Row, T> preparation)
      throws TransferException {
    var knownTimes = new HashMap<String, Moment>();
    var prepared = new ArrayList<Prepared<T>>(batch.size());
    for (Line line : batch) {
      if (isRow(line)) {
        Row row = row(line, moment(line, knownTimes));
        prepared.add(new Prepared<>(row, line.number(), preparation.apply(row)));
      }
    }
    return prepared;
  }

  boolean isRow(Line line) {
    return !header.isDecoration(line)
        && !skipped.get((int) Math.min(line.number(), Integer.MAX_VALUE));
  }

  Moment moment(String text) throws TransferException {
    Moment moment = times.read(text);
    if (moment == null) {
      throw new TransferException("the file changed while it was being imported");
    }
    return moment;
  }

  /** Neighbouring rows mostly share their time, so a batch keeps those that it has read. */
  private Moment moment(Line line, Map<String, Moment> known) throws TransferException {
    String text = header.time().text(line);
    Moment moment = known.get(text);
    if (moment == null) {
      moment = moment(text);
      known.put(text, moment);
    }
    return moment;
  }

  List<@Nullable String> tags(Line line) throws TransferException {
    return values(line, sources.subList(0, shape.tags().size()));
  }

  private Row row(Line line, Moment moment) throws TransferException {
    List<@Nullable String> tags = tags(line);
    Instant time =
        moment.isRepeated()
            ? repeatedHours.resolve(moment, tags, line, header.time())
            : moment.earlier();
    List<@Nullable String> fields = values(line, sources.subList(tags.size(), sources.size()));
    return new Row(periods == null ? time : periods.start(time, line), tags, fields);
  }

  private List<@Nullable String> values(Line line, List<Source> some) throws TransferException {
    var values = new ArrayList<@Nullable String>(some.size());
    for (Source source : some) {
      try {
        String value = value(line, source);
        values.add(value == null ? null : source.column.fit(value));
      } catch (TallowException | ArithmeticException | NumberFormatException _) {
        throw misfit(line, source);
      }
    }
    return values;
  }

  private @Nullable String value(Line line, Source source) throws TransferException {
    ValueType type = source.column.type();
    String cell = line.cell(source.position);
    if (cell.isEmpty() || (type == ValueType.TEXT ? missingText : missing).contains(cell)) {
      return null;
    }
    // What was exported as text may go into a column of another type.
    String text =
        type == ValueType.TEXT || cell.charAt(0) == Formulas.GUARD
            ? requireNonNull(TextCell.read(line.cells().get(source.position)))
            : cell;
    if (type == ValueType.BOOLEAN && !TextCell.isTruthValue(text)) {
      throw misfit(line, source);
    }
    return type.isNumber() ? number(text, line, source) : text;
  }

  private static @Nullable String number(String text, Line line, Source source)
      throws TransferException {
    TableColumn column = source.column;
    String number = source.number(text);
    if (number == null) {
      throw misfit(line, source);
    }
    if (source.isMissing(number)) {
      return null;
    }
    if (column.type() == ValueType.DOUBLE && !source.mayRound && losesDigits(number)) {
      throw new TransferException(
          ("line %d: %s loses digits in column %s, which is %s; --types %s rounds it, and"
                  + " a new column can be text or bigint")
              .formatted(
                  line.number(),
                  quote(text),
                  quote(column.name()),
                  column.sqlType(),
                  quote(column.name() + "=double")));
    }
    return column.type().isInteger() && !NumberStyle.isWhole(number)
        ? NumberStyle.whole(new BigDecimal(number))
        : number;
  }

  private static TransferException misfit(Line line, Source source) {
    return source.column.misfit("line " + line.number(), line.cells().get(source.position));
  }

  private static boolean losesDigits(String number) {
    if (number.length() <= 15 || !NumberStyle.isWhole(number)) {
      return false;
    }
    double rounded = Double.parseDouble(number);
    return Double.isInfinite(rounded)
        || new BigDecimal(rounded).compareTo(new BigDecimal(number)) != 0;
  }
}
