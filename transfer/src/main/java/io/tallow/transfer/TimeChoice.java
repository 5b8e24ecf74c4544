package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import io.tallow.transfer.HeaderSearch.Candidate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the columns that make a row's time. */
record TimeChoice(Candidate header, List<String> names, CsvOptions options, ColumnClaims claims) {
  private static final Pattern USUAL_NAME = Pattern.compile("(?i)_?(time|timestamp)");
  private static final Pattern TIME_NAME =
      Pattern.compile("(?i)(# +)?_?(time|timestamp|date|date.?time)");
  private static final Pattern CLOCK_NAME =
      Pattern.compile(
          "(?i)((local|utc)[ _]?)?(time|clock|hour|hr|hh:?mm(:?ss)?|(uhr)?zeit|stunde|heure|h?ora|tij?d)"
              + "([ _]?(utc|local|of.?day|ending|beginning|[(\\[].*))?");

  static boolean isTimeName(String name) {
    return TIME_NAME.matcher(name).matches();
  }

  /** A comma separates names, unless a column has it in its own. */
  static List<String> chosenNames(String option, List<String> names) {
    return names.stream().anyMatch(option::equalsIgnoreCase)
        ? List.of(option)
        : Stream.of(option.split(",", -1)).map(String::strip).toList();
  }

  TimeColumns choose() throws TransferException {
    var positions = new ArrayList<Integer>();
    if (options.time == null) {
      positions.add(onlyTimeColumn());
    } else {
      for (String name : chosenNames(options.time, names)) {
        positions.add(CsvHeader.position(names, name, "--time"));
      }
    }
    if (positions.size() == 1) {
      positions.addAll(clockFor(positions.getFirst()));
    }
    return new TimeColumns(List.copyOf(positions), false);
  }

  private int onlyTimeColumn() throws TransferException {
    List<Integer> timed = unclaimed(List.copyOf(header.timeColumns()));
    for (int position : timed) {
      if (names.get(position).equals(claims.time())) {
        return position;
      }
    }
    List<Integer> usual =
        columns()
            .filter(at -> USUAL_NAME.matcher(names.get(at)).matches())
            .filter(at -> !isClaimed(at) || timed.isEmpty() || timed.contains(at) || hasClocks(at))
            .toList();
    List<Integer> both = usual.stream().filter(timed::contains).toList();
    // A column called time that holds none is the clock to a date, or has a fault to report.
    boolean dated =
        timed.size() == 1
            && (isTimeName(names.get(timed.getFirst()))
                || usual.stream().anyMatch(this::hasClocks));
    List<Integer> choices = both.size() == 1 ? both : usual.size() == 1 && !dated ? usual : timed;
    if (timed.isEmpty() && usual.size() == 1 && hasClocks(usual.getFirst())) {
      throw new TransferException(
          ("column %s holds clocks, but no column holds dates that can be read; name both with"
                  + " --time, and give their spelling with --time-format")
              .formatted(list(usual)));
    }
    if (choices.size() == 1) {
      return choices.getFirst();
    }
    throw new TransferException(
        choices.isEmpty()
            ? ("no column holds times (the columns are %s); name one or more with --time, and give"
                    + " their spelling with --time-format (excel for day numbers), or give the line of names with --header")
                .formatted(CsvHeader.list(names))
            : "several columns hold times (%s); choose one with --time".formatted(list(choices)));
  }

  /** A tag or a field may hold times too, and is the time only if no other column can be. */
  private List<Integer> unclaimed(List<Integer> positions) {
    List<Integer> free = positions.stream().filter(at -> !isClaimed(at)).toList();
    return free.isEmpty() ? positions : free;
  }

  private boolean isClaimed(int position) {
    return options.names(names.get(position)) || claims.isColumn(names.get(position));
  }

  /** The column that completes a column of dates, if any. A tag or a typed column never does. */
  private List<Integer> clockFor(int date) throws TransferException {
    List<String> dates =
        header.top().rows(header.line(), new TimeColumns(List.of(date), false)).stream()
            .map(row -> row.cell(date))
            .toList();
    if (dates.isEmpty() || !dates.stream().allMatch(this::isMidnight)) {
      return List.of();
    }
    // As in an export, whose times may all fall on midnight.
    boolean whole =
        names.get(date).equals(claims.time())
            && dates.stream().allMatch(text -> text.endsWith("T00:00:00Z"));
    boolean bare = dates.stream().noneMatch(text -> text.contains(":"));
    List<Integer> free =
        columns()
            .filter(
                at -> at != date && !options.names(names.get(at)) && !claims.isTag(names.get(at)))
            .filter(at -> !whole || !claims.isColumn(names.get(at)))
            .toList();
    List<Integer> named =
        free.stream()
            .filter(at -> CLOCK_NAME.matcher(names.get(at)).matches() && (bare || hasClocks(at)))
            .toList();
    if (named.size() == 1 && !claims.isColumn(names.get(named.getFirst()))) {
      return named;
    }
    List<Integer> open = named.isEmpty() ? free.stream().filter(this::hasClocks).toList() : named;
    if (open.isEmpty()
        || (!bare && named.size() != 1)
        || (options.time != null && named.isEmpty())) {
      return List.of();
    }
    throw new TransferException(
        ("column %s holds dates, and %s may hold their clock; give --time %s, or keep it as a field"
                + " with --types COLUMN=text")
            .formatted(
                quote(names.get(date)),
                list(open),
                quote(names.get(date) + "," + names.get(open.getFirst()))));
  }

  private boolean isMidnight(String text) {
    return TimeSpelling.readings(header.top().spellings(), text).stream()
        .anyMatch(moment -> moment.earlier().getEpochSecond() % 86_400 == 0);
  }

  private boolean hasClocks(int position) {
    return header.top().below(header.line()).stream()
        .map((Line line) -> line.cell(position))
        .anyMatch(TimeColumns.CLOCK.asMatchPredicate());
  }

  private Stream<Integer> columns() {
    return IntStream.range(0, names.size()).boxed();
  }

  private String list(List<Integer> positions) {
    return CsvHeader.list(positions.stream().map(names::get).toList());
  }
}
