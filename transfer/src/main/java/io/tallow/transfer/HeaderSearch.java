package io.tallow.transfer;

import io.tallow.transfer.CsvFile.Line;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the separator and the line of column names. */
final class HeaderSearch {
  private static final String SEPARATORS = ",;\t|";

  /**
   * A line that could be the header.
   *
   * @param timeColumns those in which times stand below it
   * @param row one from the middle of the rows below it, or the line itself if there are none
   */
  record Candidate(FileTop top, Line line, SortedSet<Integer> timeColumns, Line row) {
    /** Whether it has a name for each value of a row, and no more names than the row has cells. */
    boolean fits() {
      int width = row.cells().size();
      return IntStream.range(1, Math.max(width, line.cells().size()))
          .allMatch(at ->
              at >= width
                  ? line.cell(at).isEmpty()
                  : !line.cell(at).isEmpty() || row.cell(at).isEmpty() || timeColumns.contains(at));
    }

    /** The names of the columns that hold no times. */
    List<String> valueNames() {
      return IntStream.range(0, line.cells().size())
          .filter(at -> !timeColumns.contains(at) && !line.cell(at).isEmpty())
          .mapToObj(line::cell)
          .toList();
    }

    private long linesOfItsWidth() {
      return top.lines().stream()
          .filter(each -> each.cells().size() == line.cells().size())
          .count();
    }

    boolean namesItsTime() {
      return timeColumns.stream().anyMatch(at -> TimeChoice.isTimeName(line.cell(at)));
    }

    /**
     * A vaguer word for the time will do if the line is neither prose nor a label and its value.
     */
    boolean headsItsTime() {
      boolean isList = valueNames().size() > 1 && !UnitLines.isSpaced(line);
      return timeColumns.stream()
          .map(line::cell)
          .anyMatch(cell -> TimeWords.nameATime(cell) || (isList && TimeWords.mayNameATime(cell)));
    }

    private Kind kind() {
      boolean timed = headsItsTime();
      if (UnitLines.areUnits(valueNames())) {
        return timed ? Kind.TIME_AND_UNITS : Kind.UNITS;
      }
      return !timed && line.cell(0).startsWith("#") ? Kind.COMMENT : Kind.NAMES;
    }
  }

  /** What a line looks like, from the least likely header to the most. */
  private enum Kind {
    UNITS,
    COMMENT,
    TIME_AND_UNITS,
    NAMES
  }

  private HeaderSearch() {}

  static Candidate find(SourceFile source, CsvOptions options) throws IOException {
    var candidates = new ArrayList<Candidate>();
    IOException none =
        new TransferException(
            options.header == null
                ? "the file has no line of column names; if it has, give its number with --header"
                : "--header: no record starts in line " + options.header);
    String separators = options.separator == null ? SEPARATORS : options.separator.toString();
    for (int index = 0; index < separators.length(); index++) {
      var file = new CsvFile(source, separators.charAt(index), !options.noQuotes);
      FileTop top = FileTop.read(file, options);
      candidates.addAll(candidates(top, options));
      none = top.malformed() == null ? none : top.malformed();
    }
    if (candidates.isEmpty()) {
      throw none;
    }
    Candidate best = candidates.stream().max(merit(options)).orElseThrow();
    if (best.timeColumns.isEmpty() && best.top.malformed() != null) {
      throw best.top.malformed();
    }
    return best;
  }

  private static Comparator<Candidate> merit(CsvOptions options) {
    if (options.noTime) {
      // The line is given, and times or units among its cells say nothing of the separator.
      return Comparator.comparing((Candidate each) -> each.line.cells().size() > 1)
          .thenComparingLong(Candidate::linesOfItsWidth)
          .thenComparingLong(each -> each.line.filledCells());
    }
    return Comparator.comparing((Candidate each) -> hasChosenTime(each.line, options))
        .thenComparing(each -> !each.timeColumns.isEmpty())
        .thenComparingLong(each -> each.timeColumns.isEmpty() ? -each.line.number() : 0)
        .thenComparing(Candidate::fits)
        .thenComparing(Candidate::kind)
        .thenComparing(Candidate::namesItsTime)
        .thenComparingInt(each -> each.valueNames().size())
        .thenComparingLong(each -> -each.line.number());
  }

  private static List<Candidate> candidates(FileTop top, CsvOptions options) {
    var candidates = new ArrayList<Candidate>();
    var timeColumns = new TreeSet<Integer>();
    var rows = new ArrayList<Line>();
    boolean isOneColumn =
        top.lines().stream()
            .allMatch(line ->
                line.cells().size() == 1
                    && line.cell(0).chars().allMatch(each -> SEPARATORS.indexOf(each) < 0));
    for (Line line : top.lines().reversed()) {
      List<Integer> times = top.times(line);
      if (options.header != null
          ? line.number() == options.header
          : hasChosenTime(line, options) || (times.isEmpty() && couldBeNames(line, isOneColumn))) {
        candidates.add(
            new Candidate(
                top,
                line,
                new TreeSet<>(timeColumns.headSet(line.cells().size())),
                rows.isEmpty() ? line : rows.get(rows.size() / 2)));
      }
      if (!times.isEmpty()) {
        timeColumns.addAll(times);
        rows.add(line);
      }
    }
    return candidates;
  }

  /** The first column may go without a name, as pandas and R write an index. */
  private static boolean couldBeNames(Line line, boolean isOneColumn) {
    if (isOneColumn) {
      return TimeChoice.isTimeName(line.cell(0));
    }
    long numbers = line.cells().stream().filter(NumberStyle::isNumber).count();
    long needed = line.cell(0).isEmpty() ? 1 : 2;
    return line.filledCells() >= needed
        && (2 * numbers <= line.filledCells() || TimeChoice.isTimeName(line.cell(0)));
  }

  private static boolean hasChosenTime(Line line, CsvOptions options) {
    if (options.time == null || line.filledCells() < 2) {
      return false;
    }
    List<String> names = CsvHeader.names(line.cells(), options);
    return TimeChoice.chosenNames(options.time, names).stream()
        .allMatch(chosen -> names.stream().anyMatch(chosen::equalsIgnoreCase));
  }
}
