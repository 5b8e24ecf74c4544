package io.tallow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class CoresTest {
  @Test
  void hostsGetEqualPartsThatDoNotOverlap() {
    assertThat(Cores.divide("0-2,2,8-10", 3))
        .extracting(part -> part.prefix().getLast())
        .containsExactly("0,1", "2,8", "9,10");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Cores.divide("0-6", 3))
        .withMessageContaining("7 cores");
  }
}
