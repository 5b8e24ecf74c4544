package io.tallow.wire.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import io.tallow.model.version.Tag;
import io.tallow.model.version.Tagged;
import io.tallow.wire.CoordinatorRequest.Versions;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class LayoutTest {
  enum Colour {
    RED,
    GREEN
  }

  sealed interface Tree {}

  record Leaf(Colour colour) implements Tree {}

  record Branch(List<Tree> children) implements Tree {}

  record Everything(
      long big,
      int small,
      boolean flag,
      Long absent,
      String text,
      byte[] few,
      List<byte[]> many,
      long[] longs,
      int[] ints,
      double[] doubles,
      boolean[] flags,
      String[] texts,
      Tree tree) {}

  record Old(long id, long size) {}

  record New(
      @Tag("size") long bytes, int added, @Since(value = 3, hint = true) byte[] hint, long id) {}

  record OldPair(Old first, byte[] second) {}

  record NewPair(New first, byte[] second) {}

  @RepeatedTest(50)
  void everyKindOfValueComesBack(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    long big = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(64);
    int small = random.nextInt() >> random.nextInt(32);
    String text = "turbine ø風🌬".repeat(random.nextInt(60));
    byte[] bytes = new byte[random.nextInt(1024)];
    random.nextBytes(bytes);
    long[] longs = random.longs(random.nextInt(300)).toArray();
    boolean[] flags = {true, random.nextBoolean(), false};
    var sent =
        new Everything(
            big,
            small,
            small < 0,
            null,
            text,
            bytes,
            List.of(
                Arrays.copyOf(bytes, 511),
                Arrays.copyOf(bytes, 512),
                bytes,
                Arrays.copyOf(bytes, 5000)),
            longs,
            new int[] {small, ~small},
            Arrays.stream(longs).mapToDouble(Double::longBitsToDouble).toArray(),
            flags,
            new String[] {text, null},
            new Branch(List.of(new Leaf(Colour.GREEN), new Branch(List.of()), new Leaf(null))));

    Everything received = convert(sent, Everything.class, Everything.class);

    // NaN equals nothing, so the doubles are compared by their bits.
    assertThat(received).usingRecursiveComparison().ignoringFields("doubles").isEqualTo(sent);
    assertThat(Arrays.stream(received.doubles()).mapToLong(Double::doubleToRawLongBits).toArray())
        .isEqualTo(longs);
  }

  @Test
  void componentsCanBeAddedMovedAndRenamed() {
    byte[] large = new byte[600];
    large[599] = 9;
    OldPair older =
        convert(new NewPair(new New(5, 0, new byte[700], 7), large), NewPair.class, OldPair.class);
    NewPair newer = convert(older, OldPair.class, NewPair.class);
    assertThat(older.first()).isEqualTo(new Old(7, 5));
    assertThat(newer.first()).isEqualTo(new New(5, 0, null, 7));
    assertThat(newer.second()).isEqualTo(large);
  }

  @Test
  void anUnknownComponentThatIsInUseIsRefused() {
    assertThatThrownBy(() -> convert(new New(5, 1, null, 7), New.class, Old.class))
        .hasMessageContaining("unknown component of Old");
  }

  @Test
  void anUnknownCaseIsRefusedByName() {
    assertThatThrownBy(() -> convert(new Leaf(Colour.RED), Tree.class, Request.class))
        .hasMessageContaining("unknown Request");
  }

  @Test
  void aHugeCountIsRefusedBeforeItIsAllocated() {
    assertThatThrownBy(() -> convert(2_000_000_000L, Long.class, long[].class))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void everyRequestAndReplyHasALayout() {
    Set<Type> checked = new HashSet<>();
    check(Request.class, checked);
    Tagged.casesOf(Request.class).forEach(request -> check(Replies.typeOfReply(request), checked));

    assertThat(checked).contains(Probe.Reply.class, TableSchema.class, double[].class);
  }

  @Test
  void aTablesVersionIsSentOnceAndHeldOnce() {
    List<Column> columns =
        IntStream.range(0, 1000)
            .mapToObj(i -> new Column(i, "c" + i, ColumnType.BIGINT, ColumnRole.FIELD))
            .toList();
    var one = new TableSchema(1, 1, "t", 1, 1, columns, TableSchema.NO_TAG, 1000, 0, 0);
    var next = new TableSchema(1, 1, "t", 2, 1, columns, TableSchema.NO_TAG, 1000, 0, 0);
    var sent = new Versions(List.of(), List.of(one, next, one, one, next, next));

    Versions first = convert(sent, Versions.class, Versions.class);
    Versions second = convert(sent, Versions.class, Versions.class);

    assertThat(first).isEqualTo(sent);
    assertThat(second.changed().get(3)).isSameAs(first.changed().getFirst());
    assertThat(Layout.of(Versions.class).encode(sent).totalBytes())
        .isLessThan(3 * Layout.of(TableSchema.class).encode(one).totalBytes());
  }

  private static void check(Type type, Set<Type> checked) {
    if (!checked.add(type)) {
      return;
    }
    Layout.of(type);
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      check(list.getActualTypeArguments()[0], checked);
    } else if (type instanceof Class<?> record && record.isRecord()) {
      Stream.of(record.getRecordComponents())
          .forEach(component -> check(component.getGenericType(), checked));
    } else if (type instanceof Class<?> other) {
      Tagged.casesOf(other).forEach(each -> check(each, checked));
    }
  }

  private static <T> T convert(Object value, Class<?> writtenAs, Class<T> readAs) {
    var bytes = new ByteArrayOutputStream();
    Layout.of(writtenAs).encode(value).copyTo(bytes::write);
    return readAs.cast(
        Layout.of(readAs)
            .decode((offset, length) ->
                Arrays.copyOfRange(bytes.toByteArray(), offset, offset + length)));
  }
}
