package io.tallow.storage.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.batch.RowBatchWriter;
import io.tallow.wire.ChangeId;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeTest {
  private static final byte[] ROWS = new RowBatchWriter(1, 16).toBytes();

  @Test
  void aPayloadKeepsTheKindTheIdAndTheBody() {
    Change change = new Change(Change.Kind.ROWS, new ChangeId(-7, 42), -5, ROWS);

    assertThat(Change.fromPayload(change.toPayload())).usingRecursiveComparison().isEqualTo(change);
  }

  @Test
  void rowsWithoutAnIdAreLoggedAsEarlierReleasesLoggedThem() {
    Change change = new Change(Change.Kind.ROWS, null, 0, ROWS);

    assertThat(change.toPayload()).isEqualTo(ROWS);
    assertThat(Change.fromPayload(ROWS)).usingRecursiveComparison().isEqualTo(change);
  }

  @Test
  void aLargeBodyIsCompressedOnlyIfItHasAnIdAndShrinks() {
    byte[] body = new byte[100_000];
    body[0] = ROWS[0];
    Change change = new Change(Change.Kind.ROWS, new ChangeId(-7, 42), -5, body);
    byte[] payload = change.toCompressedPayload();

    assertThat(payload).hasSizeLessThan(1000);
    assertThat(Change.plainBytes(payload)).isEqualTo(change.toPayload().length);
    assertThat(Change.fromPayload(payload).toPayload()).isEqualTo(change.toPayload());
    assertThat(new Change(Change.Kind.ROWS, null, 0, body).toCompressedPayload()).isEqualTo(body);

    new Random(1).nextBytes(body);
    assertThat(change.toCompressedPayload()).isEqualTo(change.toPayload());
  }

  @Test
  void anUnknownKindIsRefused() {
    byte[] payload = new Change(Change.Kind.ROWS, new ChangeId(1, 2), 3, ROWS).toPayload();
    payload[0] = (byte) 0xff;

    assertThatThrownBy(() -> Change.fromPayload(payload))
        .hasMessage("unknown kind of log record 127");
  }
}
