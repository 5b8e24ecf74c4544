package io.tallow.wire.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.wire.StorageRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuiltCodecsTest {
  @Test
  void aNodeGeneratesNoCodecForARequestItsReplyOrTheirParts() {
    assertThat(List.of(StorageRequest.Write.class, StorageRequest.Written.class, Column.class))
        .noneMatch(type -> Layout.of(type).getClass().isHidden());
  }
}
