package io.tallow.coordinator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.version.Since;
import io.tallow.model.version.Tag;
import io.tallow.model.version.Tagged;
import io.tallow.wire.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionedRecordsTest {
  enum Colour {
    RED,
    @Tag("GREEN")
    LIME,
    @Since(4)
    BLUE
  }

  enum OldColour {
    RED,
    GREEN
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Shape {}

  @Tag("Box")
  record Square(
      @Tag("size") int side,
      Colour colour,
      @Since(3) long depth,
      @Since(value = 9, hint = true) int wear)
      implements Shape {}

  @Since(5)
  record Circle() implements Shape {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface OldShape {}

  record Box(int size, OldColour colour) implements OldShape {}

  @Test
  void renamedCodeKeepsItsStoredForm() {
    var square = new Square(7, Colour.LIME, 0, 0);
    var box = new Box(7, OldColour.GREEN);
    assertThat(Codec.decode(Codec.encode(box), Shape.class)).isEqualTo(square);
    assertThat(Codec.decode(Codec.encode(square), OldShape.class)).isEqualTo(box);
  }

  @Test
  void aValueNeedsTheVersionOfWhatItUses() {
    assertThat(Tagged.versionNeededBy(new Square(1, Colour.RED, 0, 1))).isZero();
    assertThat(Tagged.versionNeededBy(new Square(1, Colour.RED, 2, 0))).isEqualTo(3);
    assertThat(Tagged.versionNeededBy(new Square(1, Colour.BLUE, 2, 0))).isEqualTo(4);
    assertThat(Tagged.versionNeededBy(List.of(Colour.RED, new Circle()))).isEqualTo(5);
  }
}
