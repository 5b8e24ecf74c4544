package io.tallow.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import io.tallow.gateway.SimulatedGateway;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SampleEncoderTest {
  private static final long MILLISECOND = 1_000_000;

  private final SimulatedGateway cluster = new SimulatedGateway();

  @Test
  void aMetricBecomesATableAndItsLabelsTags() {
    double stale = Double.longBitsToDouble(0x7ff0_0000_0000_0002L);
    write(
        series(
            List.of("__name__", "up", "job", "farm", "value", "x", "empty", ""),
            1.5,
            stale,
            Double.NaN));

    assertThat(cluster.coordinator.table("up").columns())
        .extracting(Column::name)
        .containsExactly("time", "job", "exported_value", "value");
    assertThat(cluster.owner.firstValues())
        .containsExactly(
            entry(0L, 1.5), entry(MILLISECOND, null), entry(2 * MILLISECOND, Double.NaN));
  }

  @Test
  void noTwoLabelsShareATag() {
    write(
        series(List.of("__name__", "m", "value", "a"), 1),
        series(List.of("__name__", "m", "exported_value", "a"), 2),
        series(List.of("__name__", "m", "time", "a", "exported_time", "b", "exported_x", "c"), 3));

    assertThat(cluster.coordinator.table("m").columns())
        .extracting(Column::name)
        .contains(
            "exported_value",
            "exported_exported_value",
            "exported_time",
            "exported_exported_time",
            "exported_x");
  }

  @Test
  void aSeriesPastTheTtlOrTheQuotaMakesNoTable() {
    cluster.coordinator.addDatabase(
        "brief", new Database.Options(true, 1000, 0, 0, 0, 0, 0, 0, null));
    cluster.coordinator.addDatabase("small", new Database.Options(true, 0, 0, 1, 0, 0, 0, 0, null));
    cluster.probe();
    ByteString stray = series(List.of("__name__", "stray"), 1);

    assertThat(write("brief", stray).refusals().describe()).contains("TTL");
    assertThat(write("small", series(List.of("__name__", "up"), 1), stray).refusals().describe())
        .contains("series 2", "max_series");
    assertThat(cluster.coordinator.changes.toString()).doesNotContain("stray");
  }

  @Test
  void aSeriesThatLacksARequiredFieldMakesNoColumn() {
    var required =
        new ColumnDefinition(
            "power", ColumnType.DOUBLE, ColumnRole.FIELD, Declaration.NONE.withNotNull(true));
    cluster.coordinator.ensure(new SchemaChange.EnsureTable("north", "m", List.of(required)));
    cluster.probe();

    WriteOutcome outcome = write(series(List.of("__name__", "m", "job", "farm"), 1));

    assertThat(outcome.refusals().describe()).contains("NOT NULL");
    assertThat(cluster.coordinator.table("m").columns())
        .extracting(Column::name)
        .containsExactly("time", "power");
  }

  @Test
  void aBadSeriesCostsNoOther() {
    WriteOutcome outcome =
        write(series(List.of("job", "farm"), 1), series(List.of("__name__", "up"), 2));

    assertThat(outcome.refusals().describe()).contains("series 1", "__name__");
    assertThat(cluster.owner.firstValues()).containsValues(2.0);
  }

  @Test
  void damagedMessagesAreReadOrRefusedAsBadInput() {
    byte[] whole =
        request(
            series(List.of("__name__", "up", "job", "farm"), 1, 2),
            series(List.of("__name__", "x"), 3));
    DatabaseView database = cluster.router.mirror().current().database("north");
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < Integer.getInteger("tallow.fuzz.rounds", 30_000); round++) {
      byte[] bytes = whole.clone();
      random.ints(3, 0, bytes.length).forEach(at -> bytes[at] = (byte) random.nextInt(256));
      try {
        new WritePlan(database, 0, Map.of())
            .fill(SampleEncoder.of(bytes, random.nextInt(bytes.length + 1)));
      } catch (TallowException error) {
        assertThat(error.code()).isEqualTo(ErrorCode.INVALID_VALUE);
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private WriteOutcome write(ByteString... series) {
    return write("north", series);
  }

  private WriteOutcome write(String database, ByteString... series) {
    byte[] message = request(series);
    return cluster.world.await(
        cluster.writer.write(
            Job.unmetered(cluster.router.loop(), database),
            database,
            SampleEncoder.of(message, message.length),
            Runnable::run));
  }

  private static byte[] request(ByteString... series) {
    return message(nested(List.of(series)), nested(List.of())).toByteArray();
  }

  /** The samples are a millisecond apart, from the epoch. */
  private static ByteString series(List<String> labels, double... values) {
    List<ByteString> pairs = new ArrayList<>();
    for (int i = 0; i < labels.size(); i += 2) {
      pairs.add(message(text(labels.get(i)), text(labels.get(i + 1))));
    }
    List<ByteString> samples = new ArrayList<>();
    for (int i = 0; i < values.length; i++) {
      Field value = Field.newBuilder().addFixed64(Double.doubleToRawLongBits(values[i])).build();
      samples.add(message(value, Field.newBuilder().addVarint(i).build()));
    }
    return message(nested(pairs), nested(samples));
  }

  private static Field text(String text) {
    return nested(List.of(ByteString.copyFromUtf8(text)));
  }

  private static Field nested(List<ByteString> messages) {
    Field.Builder field = Field.newBuilder();
    messages.forEach(field::addLengthDelimited);
    return field.build();
  }

  private static ByteString message(Field first, Field second) {
    return UnknownFieldSet.newBuilder()
        .addField(1, first)
        .addField(2, second)
        .build()
        .toByteString();
  }
}
