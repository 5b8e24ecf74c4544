package io.tallow.gateway.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tallow.gateway.lineprotocol.BadLine;
import io.tallow.gateway.lineprotocol.LineParser;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a Prometheus remote write 1.0 request into rows: a table for each metric, a tag for each
 * label, and one field, {@code value}. Exemplars and metadata are passed over.
 */
public final class SampleEncoder {
  private static final int SERIES = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int LABEL = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int SAMPLE = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int HISTOGRAM = 4 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int LABEL_NAME = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int LABEL_VALUE = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int SAMPLE_VALUE = 1 << 3 | WireFormat.WIRETYPE_FIXED64;
  private static final int SAMPLE_TIME = 2 << 3 | WireFormat.WIRETYPE_VARINT;

  /** The NaN that says that a series has ended. It is no measurement, so its row has no value. */
  private static final long STALE_MARKER = 0x7ff0_0000_0000_0002L;

  private static final String VALUE = "value";
  private static final String MOVED = "exported_";
  private static final int MAX_LABELS = 1024;

  private final WritePlan plan;
  private final CodedInputStream input;
  private final AwaitedSeries awaited;
  private final RowBuilder row;
  private final Map<String, ByteString> labels = new LinkedHashMap<>();
  private long[] samples = new long[16];
  private int sampleCount;
  private @Nullable String flaw;

  private SampleEncoder(WritePlan plan, CodedInputStream input) {
    this.plan = plan;
    row = plan.newRow();
    awaited = new AwaitedSeries(plan);
    this.input = input;
  }

  public static RowSource of(byte[] message, int length) {
    return plan -> {
      try {
        new SampleEncoder(plan, CodedInputStream.newInstance(message, 0, length)).readRequest();
      } catch (IOException malformed) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "the body is not a remote write request: " + malformed.getMessage());
      }
    };
  }

  private void readRequest() throws IOException {
    for (int number = 1, tag; (tag = input.readTag()) != 0; ) {
      if (tag != SERIES) {
        input.skipField(tag);
        continue;
      }
      readSeries();
      String name = null;
      try {
        TablePlan table = tableOfSeries();
        if (table != null && !table.isSettled()) {
          name = table.name();
          encodeSeries(table);
        }
      } catch (BadLine bad) {
        plan.refusals().add("series", number, String.valueOf(bad.getMessage()), name);
      }
      number++;
    }
  }

  private void readSeries() throws IOException {
    labels.clear();
    sampleCount = 0;
    flaw = null;
    int outer = input.pushLimit(input.readRawVarint32());
    for (int tag; (tag = input.readTag()) != 0; ) {
      switch (tag) {
        case LABEL -> readLabel();
        case SAMPLE -> readSample();
        default -> {
          flaw = tag == HISTOGRAM ? "native histograms are not supported" : flaw;
          input.skipField(tag);
        }
      }
    }
    input.popLimit(outer);
  }

  private void readLabel() throws IOException {
    ByteString name = ByteString.EMPTY;
    ByteString value = ByteString.EMPTY;
    int outer = input.pushLimit(input.readRawVarint32());
    for (int tag; (tag = input.readTag()) != 0; ) {
      switch (tag) {
        case LABEL_NAME -> name = input.readBytes();
        case LABEL_VALUE -> value = input.readBytes();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outer);
    if (name.isEmpty() || !name.isValidUtf8() || !value.isValidUtf8()) {
      flaw = "a label has no name, or is not valid UTF-8";
    } else if (value.size() > LineParser.MAX_TAG_VALUE_BYTES || labels.size() >= MAX_LABELS) {
      flaw =
          "over "
              + MAX_LABELS
              + " labels, or one over "
              + LineParser.MAX_TAG_VALUE_BYTES
              + " bytes";
    } else if (!value.isEmpty() && labels.put(tagName(name.toStringUtf8()), value) != null) {
      flaw = "a label appears twice";
    }
  }

  /**
   * Moves a label out of the way of our own columns, as Prometheus does when labels clash. One that
   * has the new name already moves on too, so that two labels never share a tag.
   */
  private static String tagName(String label) {
    int start = 0;
    while (label.startsWith(MOVED, start)) {
      start += MOVED.length();
    }
    String bare = label.substring(start);
    return bare.equals(VALUE) || bare.equals("time") ? MOVED + label : label;
  }

  private void readSample() throws IOException {
    long bits = 0;
    long millis = 0;
    int outer = input.pushLimit(input.readRawVarint32());
    for (int tag; (tag = input.readTag()) != 0; ) {
      switch (tag) {
        case SAMPLE_VALUE -> bits = input.readFixed64();
        case SAMPLE_TIME -> millis = input.readInt64();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(outer);
    if (!Precision.MILLISECONDS.canScale(millis)) {
      flaw = "a time is outside the years 1677 to 2262";
    } else {
      if (2 * sampleCount == samples.length) {
        plan.holdWhileEncoding(2L * Long.BYTES * samples.length);
        samples = Arrays.copyOf(samples, 2 * samples.length);
      }
      samples[2 * sampleCount] = Precision.MILLISECONDS.toNanos(millis);
      samples[2 * sampleCount++ + 1] = bits;
    }
  }

  /** Gives null for a series without samples. */
  private @Nullable TablePlan tableOfSeries() {
    ByteString metric = labels.remove("__name__");
    if (flaw != null || metric == null) {
      throw new BadLine(flaw != null ? flaw : "the label __name__ is missing");
    }
    return sampleCount == 0 ? null : plan.table(metric.toStringUtf8());
  }

  private void encodeSeries(TablePlan table) {
    List<ColumnDefinition> missing = new ArrayList<>();
    row.clear();
    labels.forEach((name, value) -> {
      Column tag = table.find(name, ColumnRole.TAG, ColumnType.TEXT);
      if (tag == null) {
        missing.add(new ColumnDefinition(name, ColumnType.TEXT, ColumnRole.TAG));
      } else {
        row.tag(tag.id(), value.toByteArray(), 0, value.size());
      }
    });
    Column field = table.find(VALUE, ColumnRole.FIELD, ColumnType.DOUBLE);
    if (field == null) {
      missing.add(new ColumnDefinition(VALUE, ColumnType.DOUBLE, ColumnRole.FIELD));
    }
    if (field == null || !missing.isEmpty()) {
      ask(table, missing, field);
      TagCensus census = table.census();
      if (census != null) {
        labels.forEach((name, value) -> census.add(name, value.hashCode()));
      }
    } else {
      awaited.leaveRoom(table, row);
      appendSamples(table, field);
    }
  }

  /** Asks for the columns that a series lacks, unless it would be refused once they are there. */
  private void ask(TablePlan table, List<ColumnDefinition> missing, @Nullable Column field) {
    int[] inRange =
        IntStream.range(0, sampleCount).filter(i -> table.isInRange(samples[2 * i])).toArray();
    if (inRange.length == 0) {
      throw table.refuseTime(samples[0]);
    }
    // Any other refusal ends the series, so its first row decides.
    for (int i : inRange) {
      if (makesRow(i, field)) {
        var _ = table.admits(samples[2 * i]);
        if (!table.mayWant(missing, () -> rowOf(i, field), samples[2 * i])) {
          return;
        }
        break;
      }
    }
    long hash =
        labels.entrySet().stream()
            .mapToLong(label -> AwaitedSeries.hashOf(label.getKey(), label.getValue().hashCode()))
            .sum();
    boolean hasTags = missing.getFirst().role() != ColumnRole.TAG;
    awaited.admit(table, hasTags ? row : null, hash, () -> table.want(missing));
  }

  /** A sample whose time is refused is reported, but does not cost the series its other samples. */
  private void appendSamples(TablePlan table, Column field) {
    int refused = -1;
    for (int i = 0; i < sampleCount; i++) {
      long time = samples[2 * i];
      if (!table.isInRange(time)) {
        refused = i;
      } else if (makesRow(i, field) && table.admits(time)) {
        table.append(rowOf(i, field), time);
      }
    }
    if (refused >= 0) {
      throw table.refuseTime(samples[2 * refused]);
    }
  }

  /** A default in a marker's row would pass for a sample. */
  private boolean makesRow(int sample, @Nullable Column field) {
    return samples[2 * sample + 1] != STALE_MARKER
        || field == null
        || (!field.declaration().notNull() && field.declaration().byDefault() == null);
  }

  private RowBuilder rowOf(int sample, @Nullable Column field) {
    long bits = samples[2 * sample + 1];
    row.clearFields();
    if (field != null && bits != STALE_MARKER) {
      row.doubleField(field.id(), Double.longBitsToDouble(bits));
    }
    return row;
  }
}
