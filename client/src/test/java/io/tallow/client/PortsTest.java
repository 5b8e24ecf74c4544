package io.tallow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void rangesDoNotOverlapThoughNothingListensOnThemYet() throws IOException {
    for (int round = 0; round < 50; round++) {
      List<Integer> ports = new ArrayList<>();
      for (int range = 0; range < 6; range++) {
        int first = Ports.freeRange(40);
        IntStream.range(first, first + 40).forEach(ports::add);
      }
      assertThat(ports).doesNotHaveDuplicates();
    }
  }
}
