package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.client.Parallel;
import io.tallow.transfer.CsvFile.Line;
import io.tallow.transfer.TableShape.Field;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A surveyed file, as rows of a table.
 *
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
    List<Integer> tagPositions,
    List<Source> sources,
    Set<String> missing,
    Set<String> missingText,
    BitSet skipped,
    long count)
    implements FileRows {

  /**
   * Where a field's cells are, and how their numbers are written.
   *
   * @param unit what is written with each number, if anything
   * @param fractions whether it has any, and so is a measurement and not a code
   * @param mayRound whether the user has chosen doubles, if that is its type
   */
  record Source(
      int position, NumberStyle style, @Nullable String unit, boolean fractions, boolean mayRound) {
    /** Among numbers with a unit, only a zero may go without. */
    @Nullable String number(String text) {
      if (unit == null || text.equals("0")) {
        return style.read(text);
      }
      Quantity quantity = Quantity.of(text);
      return quantity != null && unit.equals(quantity.unit())
          ? style.read(quantity.number())
          : null;
    }
  }

  @Override
  public String place() {
    return "line";
  }

  @Override
  public boolean hasFractions(int field) {
    return sources.get(field).fractions();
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

  List<@Nullable String> tags(Line line) {
    var tags = new ArrayList<@Nullable String>(tagPositions.size());
    tagPositions.forEach(position -> tags.add(text(line.cells().get(position))));
    return tags;
  }

  private Row row(Line line, Moment moment) throws TransferException {
    List<@Nullable String> tags = tags(line);
    Instant time =
        moment.isRepeated()
            ? repeatedHours.resolve(moment, tags, line, header.time())
            : moment.earlier();
    var values = new ArrayList<@Nullable String>(sources.size());
    for (Field field : shape.fields()) {
      Source source = sources.get(values.size());
      String cell = line.cells().get(source.position());
      if (field.type() == ValueType.TEXT) {
        values.add(text(cell));
      } else if (cell.isBlank() || missing.contains(cell.strip())) {
        values.add(null);
      } else {
        String value = value(cell.strip(), field.type(), source);
        if (value == null) {
          throw new TransferException(
              "line %d: %s does not fit column %s, which is %s"
                  .formatted(
                      line.number(), quote(cell), quote(field.name()), field.type().sqlName()));
        }
        if (field.type() == ValueType.DOUBLE && !source.mayRound() && losesDigits(value)) {
          throw new TransferException(
              ("line %d: %s loses digits in column %s, which is %s; --types %s rounds it, and"
                      + " a new column can be text or bigint")
                  .formatted(
                      line.number(),
                      quote(cell),
                      quote(field.name()),
                      field.type().sqlName(),
                      quote(field.name() + "=double")));
        }
        values.add(value);
      }
    }
    return new Row(periods == null ? time : periods.start(time, line), tags, values);
  }

  private static boolean losesDigits(String number) {
    if (number.length() <= 15 || !NumberStyle.isWhole(number)) {
      return false;
    }
    double rounded = Double.parseDouble(number);
    return Double.isInfinite(rounded)
        || new BigDecimal(rounded).compareTo(new BigDecimal(number)) != 0;
  }

  private @Nullable String text(String cell) {
    return missingText.contains(cell.strip()) ? null : TextCell.read(cell);
  }

  private static @Nullable String value(String text, ValueType type, Source source) {
    if (type == ValueType.BOOLEAN) {
      return TextCell.isTruthValue(text) ? text.toLowerCase(Locale.ROOT) : null;
    }
    String number = source.number(text);
    if (number == null || type == ValueType.DOUBLE) {
      return number;
    }
    if (type == ValueType.BIGINT && number.length() <= 18 && NumberStyle.isWhole(number)) {
      return number;
    }
    try {
      BigInteger whole = new BigDecimal(number).toBigIntegerExact();
      return type.holds(whole) ? whole.toString() : null;
    } catch (ArithmeticException | NumberFormatException notWhole) {
      return null;
    }
  }
}
