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

  private static final Pattern FLAG =
      Pattern.compile("(?i)(?<!\\p{L})(?:is)?dst(?:flag)?(?!\\p{L})|summer.?time|sommerzeit");

  private static final List<DateTimeFormatter> NAMES =
      Stream.of(Locale.ENGLISH, Locale.GERMAN)
          .flatMap(locale ->
              Stream.of("z", "zzzz").map(style -> DateTimeFormatter.ofPattern(style, locale)))
          .toList();

  /** A column, and for each of its cells the offsets of the clear times that it stands beside. */
  private record Witness(ZoneColumn column, boolean isFlag, Map<String, Set<ZoneOffset>> offsets) {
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
      witnesses.add(new Witness(column, FLAG.matcher(column.name()).find(), new HashMap<>()));
    }
  }

  void observe(Line row, Moment moment) {
    ZoneOffset offset = offsetAt(moment.earlier());
    for (Witness witness : witnesses) {
      var _ = witness.column.observe(row, _ -> true);
      if (witness.offsets.size() <= MOST_CELLS_LEARNT) {
        String cell = witness.column.zoneIn(row);
        if (!cell.isEmpty()) {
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
    witnesses.removeIf(witness -> !witness.isFlag && !witness.column.holdsZones());
    return !witnesses.isEmpty();
  }

  /** Returns the time that the row states, or else the moment as it is. */
  Moment narrow(Moment moment, Line row) throws TransferException {
    if (!moment.isRepeated()) {
      return moment;
    }
    Moment stated = moment;
    for (Witness witness : witnesses) {
      Instant time = statedBy(witness, witness.column.zoneIn(row), moment);
      if (time != null) {
        if (!stated.isRepeated() && !stated.earlier().equals(time)) {
          throw new TransferException(
              ("line %d: a clock change repeats its time in %s, and column %s contradicts an"
                      + " earlier column about which is meant; correct or remove one of them")
                  .formatted(row.number(), zone, quote(witness.column.name())));
        }
        stated = Moment.of(time);
      }
    }
    return stated;
  }

  private @Nullable Instant statedBy(Witness witness, String cell, Moment moment) {
    Set<ZoneOffset> seen = witness.offsets.getOrDefault(cell, Set.of());
    boolean isLearnt =
        !seen.isEmpty() && witness.tellsApart(offsetAt(moment.earlier()), offsetAt(moment.later()));
    List<Instant> meant =
        Stream.of(moment.earlier(), moment.later())
            .filter(time -> isLearnt ? seen.contains(offsetAt(time)) : names(cell, time, moment))
            .toList();
    if (meant.size() != 1) {
      return null;
    }
    // A column that says CET all year names the zone, and not the offset.
    boolean isLabel =
        witness.offsets.size() == 1 && !Set.of(offsetAt(meant.getFirst())).containsAll(seen);
    return isLabel ? null : meant.getFirst();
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
