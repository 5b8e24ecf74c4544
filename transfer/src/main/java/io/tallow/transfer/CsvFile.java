package io.tallow.transfer;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The records of a file under one separator, with quotes around cells or as plain text. */
record CsvFile(SourceFile source, char separator, boolean quotes) {
  private static final char NO_CHARACTER = '\uFFFF';
  private static final int BATCH_CHARACTERS = 1 << 16;

  /** A record, the line on which it starts, and whether its first cell is in quotes. */
  record Line(long number, List<String> cells, boolean startsWithQuote) {
    Line(long number, List<String> cells) {
      this(number, cells, false);
    }

    long filledCells() {
      return cells.stream().filter(cell -> !cell.isBlank()).count();
    }

    /** A cell without the spaces around it. One that the record lacks is empty. */
    String cell(int position) {
      return position < cells.size() ? cells.get(position).strip() : "";
    }

    boolean spansLines() {
      for (String cell : cells) {
        if (hasLineBreak(cell)) {
          return true;
        }
      }
      return false;
    }
  }

  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(Line line) throws IOException;
  }

  interface Digest<T> {
    T of(List<Line> batch) throws IOException;
  }

  static boolean hasLineBreak(String text) {
    return text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0;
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

  // Titles and padded cells have text after a closing quote. HiddenRows finds the harmful cases.
  @SuppressWarnings("removal")
  void read(Visitor visitor) throws IOException {
    var builder =
        CsvReader.builder()
            .fieldSeparator(separator)
            .quoteCharacter(quotes ? '"' : NO_CHARACTER)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .allowExtraCharsAfterClosingQuote(true);
    var firstCell =
        new FieldModifier() {
          boolean isQuoted;

          @Override
          public String modify(long line, int position, boolean quoted, String cell) {
            isQuoted = position == 0 ? quoted : isQuoted;
            return cell;
          }
        };
    var handler = CsvRecordHandler.builder().fieldModifier(firstCell).build();
    try (CsvReader<CsvRecord> records = builder.build(handler, source.open())) {
      for (CsvRecord each : records) {
        if (!visitor.visit(
            new Line(each.getStartingLineNumber(), each.getFields(), firstCell.isQuoted))) {
          return;
        }
      }
    } catch (UncheckedIOException failure) {
      throw requireNonNull(failure.getCause());
    } catch (CsvParseException malformed) {
      throw new TransferException(
          malformed.getMessage() + "; is a quote missing? --no-quotes reads quotes as plain text",
          malformed);
    }
  }
}
