package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PartsTest {
  @Test
  void anEntryThatLacksAPartIsNeverAppliedAndSpoilsNoLaterOne() {
    byte[] entry = new byte[9 << 20];
    new Random(1).nextBytes(entry);
    List<byte[]> first = Parts.cut(entry).stream().map(Entries::body).toList();
    List<byte[]> second = Parts.cut(entry).stream().map(Entries::body).toList();
    Parts parts = new Parts();

    for (byte[] part : List.of(first.get(0), second.get(1), first.get(2), first.get(0))) {
      assertThat(parts.add(part)).isEmpty();
    }
    assertThat(parts.add(second.get(0))).isEmpty();
    assertThat(parts.add(second.get(1))).isEmpty();
    assertThat(parts.isMidway()).isTrue();
    assertThat(parts.add(second.get(2)).orElseThrow()).isEqualTo(entry);
    assertThat(parts.isMidway()).isFalse();
  }
}
