package io.tallow.cli.transfer;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The records of a file under one separator. */
record CsvFile(SourceFile source, char separator) {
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
