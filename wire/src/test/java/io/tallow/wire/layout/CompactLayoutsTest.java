package io.tallow.wire.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.wire.Address;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.ApplyRegions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class CompactLayoutsTest {
  private static final Layout LAYOUT = Layout.of(Request.class);

  @RepeatedTest(100)
  void ordersComeBackWhateverTheirTablesHaveInCommon(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    List<RegionSpec> specs = new ArrayList<>();
    List<DeputyRequest.Columns> forDeputy = new ArrayList<>();
    for (int id = 1; id <= 60; id++) {
      List<Column> columns = columns("kind" + random.nextInt(25), random.nextInt(4) * 20);
      for (int edits = random.nextInt(3); edits > 0 && !columns.isEmpty(); edits--) {
        int place = random.nextBoolean() ? random.nextInt(columns.size()) : columns.size() - 1;
        switch (random.nextInt(3)) {
          case 0 -> columns.remove(place);
          case 1 -> columns.set(place, column(place, "renamed"));
          default -> columns.add(column(columns.size(), "added"));
        }
      }
      specs.add(spec(id, columns, disk(random.nextInt(5), random.nextBoolean() ? null : "rack")));
      forDeputy.add(new DeputyRequest.Columns(id, id, columns.subList(0, columns.size() / 2)));
    }
    var order = new DeputyRequest.Order(new Address("owner", 1), orders(specs, true), forDeputy, 9);

    Object read = LAYOUT.fromBytes(LAYOUT.toBytes(order));

    // The text has the racks too, which equality leaves out.
    assertThat(read).isEqualTo(order).hasToString(order.toString());
  }

  @Test
  void likeTablesAndTheirDisksAreSpelledOutOnce() {
    List<RegionSpec> specs = new ArrayList<>();
    for (int id = 1; id <= 10; id++) {
      List<Column> columns = columns("band", 1000);
      columns.add(column(1000, "own" + id));
      specs.add(spec(id, columns, disk(1, null)));
    }

    assertThat(LAYOUT.toBytes(orders(specs, true)).length)
        .isLessThan(LAYOUT.toBytes(orders(specs.subList(0, 1), false)).length + 9 * 170);
  }

  @Test
  void otherOrdersHoldTheirDisksAndColumnsAsReleasesBeforeReadThem() {
    List<Column> columns = columns("band", 20);
    NodeIdentity disk = disk(1, null);
    byte[] bytes =
        LAYOUT.toBytes(orders(List.of(spec(1, columns, disk), spec(2, columns, disk)), false));

    assertThat(count(bytes, RecordCodec.layoutOf(NodeIdentity.class), disk)).isEqualTo(2);
    assertThat(count(bytes, ValueLayouts.listOf(Layout.of(Column.class)), columns)).isEqualTo(2);
  }

  private static long count(byte[] message, Layout plain, Object value) {
    byte[] framed = plain.toBytes(value);
    byte[] part = Arrays.copyOfRange(framed, Integer.BYTES, framed.length);
    return IntStream.rangeClosed(0, message.length - part.length)
        .filter(at -> Arrays.equals(message, at, at + part.length, part, 0, part.length))
        .count();
  }

  private static ApplyRegions orders(List<RegionSpec> specs, boolean compact) {
    return new ApplyRegions(1, specs, List.of(), List.of(), null, null, compact);
  }

  private static RegionSpec spec(long id, List<Column> columns, NodeIdentity disk) {
    return new RegionSpec(
        id,
        1,
        1,
        RegionSpec.Goal.SERVE,
        KeyRange.ALL,
        new TableSchema(id, 1, "t" + id, 1, 1, columns, 0, 2000, 0, 0),
        RegionSpec.Mark.NONE,
        new Placement(1, List.of(disk)),
        null,
        List.of(),
        null);
  }

  private static NodeIdentity disk(int number, String rack) {
    return new NodeIdentity(
        "disk-" + number, Role.DISK, "host", new Address("10.0.0.1", number), number, rack);
  }

  private static List<Column> columns(String prefix, int count) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(i -> column(i, prefix + i)).toList());
  }

  private static Column column(int id, String name) {
    return new Column(id, name, ColumnType.DOUBLE, ColumnRole.FIELD);
  }
}
