package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import io.tallow.model.expression.ArrayText;
import io.tallow.model.expression.ValueType;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Takes a JSON result of any size, and writes it as {@link CsvExport} spells it. The gateway's own
 * CSV would not do: it tells neither the text 7 from the number, nor one NaN from another.
 */
final class JsonToCsv extends FilterOutputStream {
  private static final int BATCH_CHARACTERS = 1 << 17;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();
  private static final JsonMapper MAPPER =
      JsonMapper.builder(JSON)
          .disable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final Future<Long> rows;

  /**
   * Closing this closes {@code csv}. A failure to write that is then unchecked, so that it is not
   * taken for a lost reply.
   */
  JsonToCsv(OutputStream csv) throws IOException {
    this(csv, Pipe.open());
  }

  private JsonToCsv(OutputStream csv, Pipe pipe) {
    super(Channels.newOutputStream(pipe.sink()));
    rows = Parallel.start(() -> convert(Channels.newInputStream(pipe.source()), csv));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      out.write(bytes, offset, length);
    } catch (IOException readerHasLeft) {
      rows();
      throw readerHasLeft;
    }
  }

  @Override
  public void close() throws IOException {
    super.close();
    try {
      rows();
    } catch (IOException ofFile) {
      throw new UncheckedIOException(ofFile.getMessage(), ofFile);
    }
  }

  /** Once this is closed, the number of rows, or -1 if the JSON was not whole. */
  long rows() throws IOException {
    return Parallel.join(rows);
  }

  private static long convert(InputStream json, OutputStream csv) throws IOException {
    try (json;
        csv;
        JsonParser parser = MAPPER.createParser(json)) {
      try {
        return copyResult(parser, csv);
      } catch (JacksonException brokenOff) {
        // The reply's end says what went wrong, so the sender must get that far.
        json.transferTo(OutputStream.nullOutputStream());
        return -1;
      }
    }
  }

  private static long copyResult(JsonParser parser, OutputStream csv) throws IOException {
    long count = -1;
    List<Rows.Column> columns = List.of();
    while (parser.nextToken() != null) {
      if (parser.currentToken() == JsonToken.START_ARRAY
          && parser.currentName().equals("columns")) {
        columns = List.of(MAPPER.readValue(parser, Rows.Column[].class));
      } else if (parser.currentToken() == JsonToken.START_ARRAY
          && parser.currentName().equals("rows")) {
        csv.write(
            CsvExport.header(columns.stream().map(Rows.Column::name).toList()).getBytes(UTF_8));
        count = copyRows(parser, columns.stream().map(JsonToCsv::typeOf).toList(), csv);
      }
    }
    return count;
  }

  private static ValueType typeOf(Rows.Column column) {
    return Stream.of(ValueType.values())
        .filter(type -> type.sqlName().equals(column.type()))
        .findAny()
        .orElse(ValueType.TEXT);
  }

  private static long copyRows(JsonParser parser, List<ValueType> types, OutputStream csv)
      throws IOException {
    var batches = new InOrder<byte[]>(InOrder.USEFUL_THREADS, csv::write);
    long count = 0;
    for (parser.nextToken(); parser.currentToken() == JsonToken.START_ARRAY; ) {
      var values = new ArrayList<@Nullable String>();
      for (long characters = 0;
          characters < BATCH_CHARACTERS && parser.currentToken() == JsonToken.START_ARRAY;
          parser.nextToken()) {
        for (String value : elements(parser)) {
          values.add(value);
          characters += value == null ? 1 : 1 + value.length();
        }
        count++;
      }
      batches.start(() -> spell(values, types));
    }
    batches.finish();
    return count;
  }

  private static List<@Nullable String> elements(JsonParser parser) {
    var values = new ArrayList<@Nullable String>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      values.add(
          switch (parser.currentToken()) {
            case VALUE_NULL -> null;
            case START_ARRAY -> ArrayText.format(elements(parser), Object::toString);
            default -> parser.getString();
          });
    }
    return values;
  }

  private static byte[] spell(List<@Nullable String> values, List<ValueType> types)
      throws IOException {
    var records = new ArrayList<List<String>>();
    for (int start = 0; start < values.size(); start += types.size()) {
      var cells = new ArrayList<String>(types.size());
      for (ValueType type : types) {
        cells.add(CsvExport.cell(values.get(start + cells.size()), type));
      }
      records.add(cells);
    }
    return CsvExport.text(records).getBytes(UTF_8);
  }
}
