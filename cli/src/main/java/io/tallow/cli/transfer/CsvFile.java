package io.tallow.cli.transfer;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.tallow.check.client.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The records of a file under one separator. */
record CsvFile(SourceFile source, char separator) {
  private static final int BATCH_CHARACTERS = 1 << 16;

  /** A record, and the line on which it starts. */
  record Line(long number, List<String> cells) {
    long filledCells() {
      return cells.stream().filter(cell -> !cell.isBlank()).count();
    }
  }

  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(Line line) throws IOException;
  }

  interface Digest<T> {
    T of(List<Line> batch) throws IOException;
  }

  /** Digests batches of records on other threads, and takes the results in the file's order. */
  <T> void readBatches(int atOnce, Digest<T> digest, Parallel.Action<T> taker) throws IOException {
    var digests = new InOrder<>(atOnce, taker);
    var gatherer =
        new Visitor() {
          List<Line> batch = new ArrayList<>();
          long characters;

          @Override
          public boolean visit(Line line) throws IOException {
            batch.add(line);
            for (String cell : line.cells()) {
              characters += 1 + cell.length();
            }
            if (characters >= BATCH_CHARACTERS) {
              handOver();
            }
            return true;
          }

          void handOver() throws IOException {
            List<Line> full = batch;
            batch = new ArrayList<>(full.size());
            characters = 0;
            digests.start(() -> digest.of(full));
          }
        };
    read(gatherer);
    gatherer.handOver();
    digests.finish();
  }

  void read(Visitor visitor) throws IOException {
    var builder =
        CsvReader.builder()
            .fieldSeparator(separator)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .allowExtraCharsAfterClosingQuote(true);
    try (CsvReader<CsvRecord> records = builder.ofCsvRecord(source.open())) {
      for (CsvRecord each : records) {
        if (!visitor.visit(new Line(each.getStartingLineNumber(), each.getFields()))) {
          return;
        }
      }
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    } catch (CsvParseException malformed) {
      throw new TransferException(malformed.getMessage() + "; is a quote missing?", malformed);
    }
  }
}
