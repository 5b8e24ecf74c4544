package io.tallow.engine.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.engine.object.RunWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Measures the codecs on public turbine data. Each column of each turbine is one series. */
class RealDataTest {
  private final RoundTrips roundTrips = new RoundTrips();

  @Test
  void margeTakesUnderOneByteAValue() throws IOException {
    assertThat(bytesPerValue("res_marge_10min_2023-01.csv", 10)).isLessThan(1.0);
  }

  @Test
  void laHauteBorneTakesUnderTwoAndAHalfBytesAValue() throws IOException {
    assertThat(bytesPerValue("la_haute_borne_wind_power.csv", 2)).isLessThan(2.5);
  }

  private double bytesPerValue(String name, int columns) throws IOException {
    Path file = Path.of(System.getProperty("tallow.shared", "."), "data", name);
    assumeTrue(Files.exists(file), file + " is absent");
    List<String[]> lines =
        Files.readAllLines(file).stream().map(line -> line.split(",", -1)).toList();
    Collection<List<String[]>> turbines =
        lines.stream().skip(1).collect(Collectors.groupingBy(line -> line[0])).values();
    long allBytes = 0;
    long allValues = 0;
    for (int column = 1; column <= columns; column++) {
      long bytes = 0;
      long values = 0;
      for (List<String[]> turbine : turbines) {
        double[] series = numbers(turbine, column);
        for (int from = 0; from < series.length; from += RunWriter.CHUNK_ROWS) {
          int to = Math.min(series.length, from + RunWriter.CHUNK_ROWS);
          bytes += roundTrips.ofDoubles(Arrays.copyOfRange(series, from, to));
        }
        values += series.length;
      }
      System.out.printf("  %-20s %.2f%n", lines.getFirst()[column], (double) bytes / values);
      allBytes += bytes;
      allValues += values;
    }
    System.out.printf("%s: %.3f bytes a value%n", name, (double) allBytes / allValues);
    return (double) allBytes / allValues;
  }

  private static double[] numbers(List<String[]> lines, int column) {
    return lines.stream()
        .map(line -> line[column])
        .filter(text -> !text.isEmpty())
        .mapToDouble(Double::parseDouble)
        .toArray();
  }
}
