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
  /** How long a fault is taken to last if its line gives no end. */
  private static final long USUAL_LENGTH = 20 * Clock.SECOND;

  /** A fault is watched for so long after its end, since a host's return can do harm too. */
  private static final long AFTERMATH = 10 * Clock.SECOND;

  private static final long BLACKOUTS_AFTERMATH = 180 * Clock.SECOND;
  private static final String TIME = "\\d{10}(?:\\.\\d+)?";
  private static final Pattern FAULT_LINE =
      Pattern.compile(
          "(?<start>%s)(?:-(?<end>%s))?\\s+(?<kind>\\S+)(?:\\s+(?<lost>\\d{1,6})\\b)?\\s*(?<remark>.*)"
              .formatted(TIME, TIME));

  @Parameters(arity = "1..*", paramLabel = "RESULT", description = "One file for each shard.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description =
          "Faults made from outside, one a line in order of time: Unix time in seconds or"
              + " START-END, a word for the kind, and optionally the number of storage nodes lost"
              + " and a remark.")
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
      String kind = parts.group("kind");
      boolean isBlackout = kind.equals(FleetReport.BLACKOUT);
      long start = micros(parts.group("start"));
      long end =
          parts.group("end") != null
              ? micros(parts.group("end"))
              : start + (isBlackout ? 0 : USUAL_LENGTH);
      long watched = end + (isBlackout ? BLACKOUTS_AFTERMATH : AFTERMATH);
      faults.addFirst(
          new Fault(
              kind,
              parts.group("remark"),
              start,
              isBlackout ? end : start,
              Math.min(watched, nextStart - Clock.SECOND),
              false,
              parts.group("lost") == null ? 0 : Integer.parseInt(parts.group("lost")),
              List.of()));
      nextStart = start;
    }
    return faults;
  }

  private static long micros(String seconds) {
    return new BigDecimal(seconds).movePointRight(6).longValue();
  }
}
