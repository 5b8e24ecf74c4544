package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;
import static java.util.stream.Collectors.joining;

import io.tallow.cli.transfer.CsvFile.Line;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Where a file's table starts, below any titles and comments, and what its columns are called. */
record CsvHeader(CsvFile file, Line line, List<String> names, int timeColumn) {
  private static final String SEPARATORS = ",;\t|";
  private static final int LINES_SEARCHED = 200;
  private static final Pattern USUAL_TIME_NAME = Pattern.compile("(?i)_?(time|timestamp)");

  /** A line that could be the header, and the columns in which times stand below it. */
  private record Candidate(CsvFile file, Line line, Set<Integer> timeColumns) {}

  /**
   * The header is the fullest line, under any separator, that holds no time itself and stands above
   * one that does.
   */
  static CsvHeader find(SourceFile source, CsvOptions options) throws IOException {
    var candidates = new ArrayList<Candidate>();
    String separators = options.separator == null ? SEPARATORS : options.separator.toString();
    for (int index = 0; index < separators.length(); index++) {
      candidates.addAll(candidates(new CsvFile(source, separators.charAt(index)), options));
    }
    Candidate best =
        candidates.stream()
            .max(
                Comparator.comparing((Candidate each) -> namesTime(each.line, options))
                    .thenComparing(each -> !each.timeColumns.isEmpty())
                    .thenComparingLong(each -> each.timeColumns.isEmpty() ? -each.line.number() : 0)
                    .thenComparingLong(each -> each.line.filledCells())
                    .thenComparingLong(each -> -each.line.number()))
            .orElseThrow(() -> new TransferException("the file has no line of column names"));
    List<String> names = names(best.line);
    return new CsvHeader(best.file, best.line, names, timeColumn(best, names, options));
  }

  /** The position of a column that an option names, in any case if that is unambiguous. */
  static int position(List<String> names, String name, String option) throws TransferException {
    List<String> alike = names.stream().filter(name::equalsIgnoreCase).toList();
    int position = names.indexOf(alike.size() == 1 ? alike.getFirst() : name);
    if (position < 0) {
      throw new TransferException(
          "%s: the file has no column %s; it has %s".formatted(option, quote(name), list(names)));
    }
    return position;
  }

  /** Whether a line holds no data: it is a title, the header, empty or a comment. */
  boolean isDecoration(Line other) {
    List<String> cells = other.cells();
    return other.number() <= line.number()
        || cells.equals(line.cells())
        || cells.stream().allMatch(String::isBlank)
        || (cells.getFirst().startsWith("#") && (timeColumn == 0 || other.filledCells() == 1));
  }

  private static List<Candidate> candidates(CsvFile file, CsvOptions options) throws IOException {
    var lines = new ArrayList<Line>();
    try {
      file.read(line -> lines.add(line) && lines.size() < LINES_SEARCHED);
    } catch (TransferException malformed) {
      // Under a wrong separator anything may be. Under the right one, the full read reports it.
    }
    List<TimeSpelling> spellings = TimeSpelling.candidates(options.timeFormat, ZoneOffset.UTC);
    var candidates = new ArrayList<Candidate>();
    Set<Integer> below = new TreeSet<>();
    for (Line line : lines.reversed()) {
      List<String> cells = line.cells();
      List<Integer> times =
          IntStream.range(0, cells.size())
              .filter(at ->
                  spellings.stream().anyMatch(each -> each.read(cells.get(at).strip()) != null))
              .boxed()
              .toList();
      boolean named = namesTime(line, options);
      if (named || (times.isEmpty() && line.filledCells() > 1 && !isMostlyNumbers(line))) {
        candidates.add(new Candidate(file, line, new TreeSet<>(below).headSet(cells.size())));
      }
      below.addAll(times);
    }
    return candidates;
  }

  private static boolean isMostlyNumbers(Line line) {
    return !USUAL_TIME_NAME.matcher(line.cells().getFirst()).matches()
        && 2 * line.cells().stream().filter(cell -> cell.matches("\\s*-?[\\d.,]+\\s*")).count()
            > line.filledCells();
  }

  private static boolean namesTime(Line line, CsvOptions options) {
    return line.filledCells() > 1
        && line.cells().stream().anyMatch(cell -> name(cell).equalsIgnoreCase(options.time));
  }

  private static String name(String cell) {
    return Objects.requireNonNullElse(TextCell.read(cell.replaceFirst("^# +", "")), "");
  }

  private static List<String> names(Line header) throws TransferException {
    List<String> names = header.cells().stream().map(CsvHeader::name).toList();
    var seen = new HashSet<String>();
    for (String name : names) {
      if (!name.isEmpty() && !seen.add(name)) {
        throw new TransferException(
            "line %d: two columns are called %s; rename one"
                .formatted(header.number(), quote(name)));
      }
    }
    return names;
  }

  private static int timeColumn(Candidate header, List<String> names, CsvOptions options)
      throws TransferException {
    if (options.time != null) {
      return position(names, options.time, "--time");
    }
    List<String> usual = names.stream().filter(USUAL_TIME_NAME.asMatchPredicate()).toList();
    List<String> choices =
        usual.size() == 1 ? usual : header.timeColumns.stream().map(names::get).toList();
    if (choices.size() == 1) {
      return names.indexOf(choices.getFirst());
    }
    throw new TransferException(
        choices.isEmpty()
            ? "no column holds times (the columns are %s); name one with --time, and give its spelling with --time-format (excel for day numbers)"
                .formatted(list(names))
            : "several columns hold times (%s); choose one with --time".formatted(list(choices)));
  }

  private static String list(List<String> names) {
    return names.stream().limit(30).map(TransferException::quote).collect(joining(", "));
  }
}
