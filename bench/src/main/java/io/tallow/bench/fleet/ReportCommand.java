package io.tallow.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.load.Clock;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Merges the saved results of several load generators. */
@Command(
    name = "report",
    description = "Merges results saved by `tallow bench fleet --out`, and prints them.")
public final class ReportCommand implements Callable<Integer> {
  private static final long FAULT_LASTS = 30 * Clock.SECOND;
  private static final long BLACKOUT_LASTS = 180 * Clock.SECOND;
  private static final Pattern FAULT_LINE =
      Pattern.compile("(\\d{10}(?:\\.\\d+)?)\\s+(\\S+)(?:\\s+(\\d{1,6})\\b)?\\s*(.*)");

  @Parameters(arity = "1..*", paramLabel = "RESULT", description = "One file for each shard.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description =
          "Faults made from outside, one a line in order of time: Unix time in seconds, a word for"
              + " the kind, and optionally the number of storage nodes lost and a remark.")
  private @Nullable Path faultFile;

  @Option(names = "--timeline", description = "Print each second's figures first.")
  private boolean timeline;

  @Override
  public Integer call() throws IOException {
    var results = new ArrayList<FleetResult>();
    for (Path file : files) {
      results.add(FleetResult.read(file));
    }
    var report = new FleetReport(results, faultFile == null ? List.of() : readFaults(faultFile));
    var out = new PrintWriter(System.out, true, UTF_8);
    if (timeline) {
      report.printTimeline(out);
    }
    report.print(out);
    return report.passed() ? 0 : 1;
  }

  static List<Fault> readFaults(Path file) throws IOException {
    var faults = new ArrayList<Fault>();
    long nextStart = Long.MAX_VALUE;
    for (String line : Files.readAllLines(file).reversed()) {
      if (line.isBlank()) {
        continue;
      }
      Matcher parts = FAULT_LINE.matcher(line.strip());
      if (!parts.matches()) {
        throw new IOException(
            file + ": expected a line like '1767225600.25 power 3', got: " + line);
      }
      long start = new BigDecimal(parts.group(1)).movePointRight(6).longValue();
      int lost = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3));
      long lasts = parts.group(2).equals("blackout") ? BLACKOUT_LASTS : FAULT_LASTS;
      long end = Math.min(start + lasts, nextStart - Clock.SECOND);
      faults.addFirst(new Fault(parts.group(2), parts.group(4), start, end, false, lost));
      nextStart = start;
    }
    return faults;
  }
}
