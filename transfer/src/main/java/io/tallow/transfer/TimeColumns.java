package io.tallow.transfer;

import static java.util.stream.Collectors.joining;

import io.tallow.transfer.CsvFile.Line;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The cells of a row that make its time, such as one for the date and one for the clock.
 *
 * @param ranges whether they hold ranges such as 00:00-01:00, which are dated by their start
 */
record TimeColumns(List<Integer> positions, boolean ranges) {
  static final Pattern CLOCK =
      Pattern.compile(
          "(?i)\\d\\d?:\\d\\d(?:[-+:.,\\u2013\\d\\h]|" + HalfOfDay.MARK + "|Z|UTC|GMT)*");

  /** Spreadsheets write a date alone with this clock. */
  private static final Pattern MIDNIGHT = Pattern.compile("[T ]0?0:00(?::00(?:\\.0+)?)?$");

  /** For a table without a time column. All its rows then share one time. */
  static final TimeColumns NONE = new TimeColumns(List.of(), false);

  boolean isNone() {
    return positions.isEmpty();
  }

  boolean contains(int position) {
    return positions.contains(position);
  }

  TimeColumns with(int position) {
    return new TimeColumns(Stream.concat(positions.stream(), Stream.of(position)).toList(), ranges);
  }

  /** The time as one text. Cells that the line lacks count as empty. */
  String text(Line line) {
    String text = isNone() ? Instant.EPOCH.toString() : joined(line);
    return ranges ? TimeRanges.start(text) : text;
  }

  private String joined(Line line) {
    String first = line.cell(positions.getFirst());
    if (positions.size() == 1) {
      return first;
    }
    String second = HalfOfDay.spelledOut(line.cell(positions.get(1)));
    String start = first + " " + second;
    if (CLOCK.matcher(second).matches()) {
      String date = MIDNIGHT.matcher(first).replaceFirst("");
      start = positions.size() == 2 && date.contains(second) ? date : date + " " + second;
    }
    return start
        + positions.stream()
            .skip(2)
            .map(at -> " " + HalfOfDay.spelledOut(line.cell(at)))
            .collect(joining());
  }
}
