package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a row's column of zones which of a repeated hour's two times it means. The rows
 * outside that hour show what the column's cells stand for, in whatever words or units.
 */
final class StatedOffsets {
  /** More cells than these do not just tell summer from winter. */
  private static final int MOST_CELLS_LEARNT = 16;

  /** A whole heading, without remarks and separators. In {@code dst_port} it means destination. */
  private static final Pattern FLAG =
      Pattern.compile("(?i)(?:is)?(?:dst|summertime|sommerzeit)(?:flag|active)?");

  private static final Pattern SET = Pattern.compile("(?i)1|t|true|y|yes|ja");
  private static final Pattern UNSET = Pattern.compile("(?i)0|f|false|n|no|nein");

  private static final List<DateTimeFormatter> NAMES =
      Stream.of(Locale.ENGLISH, Locale.GERMAN)
          .flatMap(locale ->
              Stream.of("z", "zzzz").map(style -> DateTimeFormatter.ofPattern(style, locale)))
          .toList();

  /**
   * What a column says of one row.
   *
   * @param isSure false if the cell may well mean something else
   */
  private record Statement(String column, Instant time, boolean isSure) {}

  /** A column, and for each of its cells the offsets of the clear times that it stands beside. */
  private record Witness(
      ZoneColumn column, boolean mayBeFlag, Map<String, Set<ZoneOffset>> offsets) {
    boolean isFlag() {
      return mayBeFlag && offsets.size() <= 2;
    }

    boolean tellsApart(ZoneOffset one, ZoneOffset other) {
      return offsets.size() <= MOST_CELLS_LEARNT
          && offsets.values().stream().allMatch(each -> each.size() <= 1)
          && offsets.containsValue(Set.of(one))
          && offsets.containsValue(Set.of(other));
    }
  }

  private final ZoneId zone;
  private final List<Witness> witnesses = new ArrayList<>();

  StatedOffsets(CsvHeader header, CsvOptions options, List<Integer> tags) {
    zone = options.zoneOrUtc();
    for (ZoneColumn column : ZoneColumn.allOf(header, options, tags)) {
      String heading = column.name().replaceAll("\\([^()]*\\)|\\P{L}", "");
      witnesses.add(new Witness(column, FLAG.matcher(heading).matches(), new HashMap<>()));
    }
  }

  void observe(Line row, Moment moment) {
    ZoneOffset offset = offsetAt(moment.earlier());
    for (Witness witness : witnesses) {
      var _ = witness.column.observe(row, _ -> true);
      if (witness.offsets.size() <= MOST_CELLS_LEARNT) {
        String cell = witness.column.zoneIn(row);
        if (!cell.isEmpty() && !CsvOptions.USUAL_MISSING.contains(cell)) {
          Set<ZoneOffset> seen = witness.offsets.computeIfAbsent(cell, _ -> new HashSet<>());
          if (!moment.isRepeated()) {
            seen.add(offset);
          }
        }
      }
    }
  }

  /** After the last row, says whether any column may tell. */
  boolean conclude() {
    witnesses.removeIf(witness -> !witness.isFlag() && !witness.column.holdsZones());
    return !witnesses.isEmpty();
  }

  /** Returns the time that the row states, or else the moment as it is. */
  Moment narrow(Moment moment, Line row) throws TransferException {
    if (!moment.isRepeated()) {
      return moment;
    }
    Moment stated = moment;
    for (Statement statement : statements(moment, row)) {
      if (!stated.isRepeated() && !stated.earlier().equals(statement.time)) {
        throw new TransferException(
            ("line %d: a clock change repeats its time in %s, and column %s contradicts an"
                    + " earlier column about which is meant; correct or remove one of them")
                .formatted(row.number(), zone, quote(statement.column)));
      }
      stated = Moment.of(statement.time);
    }
    return stated;
  }

  /** Call it if the order of a row's series gives another time than {@link #narrow}. */
  void requireSure(Moment moment, Line row) throws TransferException {
    List<Statement> statements = statements(moment, row);
    if (statements.stream().noneMatch(Statement::isSure)) {
      throw new TransferException(
          ("line %d: a clock change repeats its time in %s, and column %s contradicts the order of"
                  + " the rows about which is meant; remove the column if the order is right, or"
                  + " else give the times their offsets")
              .formatted(row.number(), zone, quote(statements.getFirst().column)));
    }
  }

  private List<Statement> statements(Moment moment, Line row) {
    return witnesses.stream()
        .flatMap(each -> Stream.ofNullable(statedBy(each, each.column.zoneIn(row), moment)))
        .toList();
  }

  private @Nullable Statement statedBy(Witness witness, String cell, Moment moment) {
    String column = witness.column.name();
    boolean tellsApart = witness.tellsApart(offsetAt(moment.earlier()), offsetAt(moment.later()));
    Instant time = namedBy(witness, cell, moment);
    if (time == null) {
      Set<ZoneOffset> seen = witness.offsets.getOrDefault(cell, Set.of());
      return Stream.of(moment.earlier(), moment.later())
          .filter(at -> tellsApart && seen.contains(offsetAt(at)))
          .map(at -> new Statement(column, at, true))
          .findFirst()
          .orElse(null);
    }
    Set<String> cells = witness.offsets.keySet();
    if (witness.isFlag() && cells.stream().anyMatch(each -> isRefuted(witness, each, moment))) {
      return null;
    }
    boolean isSummer = time.equals(moment.earlier());
    Instant other = isSummer ? moment.later() : moment.earlier();
    boolean namesOther =
        cells.stream()
            .anyMatch(each ->
                other.equals(namedBy(witness, each, moment)) && !isRefuted(witness, each, moment));
    // A column that says CET all year names the zone, and not the offset.
    if (!namesOther && isRefuted(witness, cell, moment)) {
      return null;
    }
    // Some markets set their DSTFlag in the second of the two hours, and never else.
    boolean mayMarkTheRepeat =
        witness.isFlag() && !tellsApart && column.toLowerCase(Locale.ROOT).contains("flag");
    return new Statement(column, time, (isSummer || namesOther) && !mayMarkTheRepeat);
  }

  /** Whether the cell stands beside a clear time whose offset is not the one that it names. */
  private boolean isRefuted(Witness witness, String cell, Moment moment) {
    Instant time = namedBy(witness, cell, moment);
    return time != null
        && !Set.of(offsetAt(time)).containsAll(witness.offsets.getOrDefault(cell, Set.of()));
  }

  /** The time that a cell means by its usual sense. */
  private @Nullable Instant namedBy(Witness witness, String cell, Moment moment) {
    if (witness.isFlag() && SET.matcher(cell).matches()) {
      return moment.earlier();
    }
    if (witness.isFlag() && UNSET.matcher(cell).matches()) {
      return moment.later();
    }
    List<Instant> meant =
        Stream.of(moment.earlier(), moment.later()).filter(at -> names(cell, at, moment)).toList();
    return meant.size() == 1 ? meant.getFirst() : null;
  }

  private boolean names(String cell, Instant time, Moment moment) {
    for (DateTimeFormatter style : NAMES) {
      Function<Instant, String> name = at -> style.format(at.atZone(zone));
      // The JDK gives some zones one German abbreviation for summer and winter.
      if (name.apply(time).equalsIgnoreCase(cell)
          && !name.apply(moment.earlier()).equals(name.apply(moment.later()))) {
        return true;
      }
    }
    try {
      return TimeSpelling.zone(cell.replace('\u2212', '-')).normalized().equals(offsetAt(time));
    } catch (DateTimeException _) {
      return false;
    }
  }

  private ZoneOffset offsetAt(Instant time) {
    return zone.getRules().getOffset(time);
  }
}
