package io.tallow.bench.features;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.io.IOException;
import org.xerial.snappy.Snappy;

/** Encodes readings as Prometheus does: one series with one sample for each. */
final class RemoteWrite {
  private RemoteWrite() {}

  static byte[] encode(String metric, Readings readings, int from, int to) throws IOException {
    Field.Builder allSeries = Field.newBuilder();
    for (int row = from; row < to; row++) {
      Field labels =
          Field.newBuilder()
              .addLengthDelimited(label("__name__", metric))
              .addLengthDelimited(label("inverter", "i" + Readings.inverter(row)))
              .addLengthDelimited(label("site", Readings.site(row)))
              .build();
      ByteString sample =
          message(
              Field.newBuilder().addFixed64(Double.doubleToLongBits(Readings.watts(row))).build(),
              Field.newBuilder().addVarint(1000 * readings.second(row)).build());
      allSeries.addLengthDelimited(message(labels, bytes(sample)));
    }
    return Snappy.compress(message(allSeries.build()).toByteArray());
  }

  private static ByteString label(String name, String value) {
    return message(bytes(ByteString.copyFromUtf8(name)), bytes(ByteString.copyFromUtf8(value)));
  }

  private static Field bytes(ByteString value) {
    return Field.newBuilder().addLengthDelimited(value).build();
  }

  /** The fields are numbered from 1. */
  private static ByteString message(Field... fields) {
    UnknownFieldSet.Builder message = UnknownFieldSet.newBuilder();
    for (int index = 0; index < fields.length; index++) {
      message.addField(index + 1, fields[index]);
    }
    return message.build().toByteString();
  }
}
