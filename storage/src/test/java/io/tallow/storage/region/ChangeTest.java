package io.tallow.storage.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.batch.RowBatchWriter;
import io.tallow.wire.ChangeId;
import io.tallow.wire.LeaderTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeTest {
  private static final byte[] ROWS = new RowBatchWriter(1, 16).toBytes();

  @Test
  void aPayloadKeepsTheKindTheIdAndTheBody() {
    Change change = new Change(Change.Kind.ROWS, new ChangeId(-7, 42), -5, ROWS);

    assertThat(Change.fromPayload(change.toPayload(0, null, false)))
        .usingRecursiveComparison()
        .isEqualTo(change);
  }

  @Test
  void rowsWithoutAnIdAreLoggedAsEarlierReleasesLoggedThem() {
    Change change = new Change(Change.Kind.ROWS, null, 0, ROWS);

    assertThat(change.toPayload(0, null, false)).isEqualTo(ROWS);
    assertThat(Change.fromPayload(ROWS)).usingRecursiveComparison().isEqualTo(change);
  }

  @Test
  void aLargeBodyIsCompressedOnlyIfItHasAnIdAndShrinks() {
    byte[] body = new byte[100_000];
    body[0] = ROWS[0];
    Change change = new Change(Change.Kind.ROWS, new ChangeId(-7, 42), -5, body);
    byte[] payload = change.toPayload(0, null, true);

    assertThat(payload).hasSizeLessThan(1000);
    assertThat(Change.plainBytes(payload)).isEqualTo(change.toPayload(0, null, false).length);
    assertThat(Change.fromPayload(payload).toPayload(0, null, false))
        .isEqualTo(change.toPayload(0, null, false));
    assertThat(new Change(Change.Kind.ROWS, null, 0, body).toPayload(0, null, true))
        .isEqualTo(body);

    new Random(1).nextBytes(body);
    assertThat(change.toPayload(0, null, true)).isEqualTo(change.toPayload(0, null, false));
  }

  @Test
  void anUnknownKindIsRefused() {
    byte[] payload =
        new Change(Change.Kind.ROWS, new ChangeId(1, 2), 3, ROWS).toPayload(0, null, false);
    payload[0] = (byte) 0xff;

    assertThatThrownBy(() -> Change.fromPayload(payload))
        .hasMessage("unknown kind of log record 127");
  }

  @Test
  void everyFormOfPayloadCanHaveAStamp() {
    byte[] large = new byte[100_000];
    large[0] = 1;
    for (Change change :
        List.of(
            new Change(Change.Kind.ROWS, null, 0, ROWS),
            new Change(Change.Kind.ROWS, new ChangeId(1, 2), 3, ROWS),
            new Change(Change.Kind.ROWS, new ChangeId(1, 2), 3, large))) {
      byte[] payload = change.toPayload(77, null, true);
      byte[] timed = change.toPayload(77, new LeaderTime(70, -5), true);

      assertThat(Change.timeOf(payload)).isNull();
      assertThat(Change.timeOf(timed)).isEqualTo(new LeaderTime(70, -5));
      assertThat(Change.stampOf(timed)).isEqualTo(77);
      assertThat(Change.fromPayload(timed)).usingRecursiveComparison().isEqualTo(change);
      assertThat(Change.stampOf(payload)).isEqualTo(77);
      assertThat(Change.stampOf(change.toPayload(0, null, true))).isZero();
      assertThat(Change.plainBytes(payload)).isEqualTo(change.toPayload(77, null, false).length);
      assertThat(Change.fromPayload(payload)).usingRecursiveComparison().isEqualTo(change);
    }
  }
}
