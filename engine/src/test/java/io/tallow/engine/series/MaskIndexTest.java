package io.tallow.engine.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.scan.ScanPlan.TagFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MaskIndexTest {
  @Test
  void aSeriesMeetsOnlyTheSmallMasksThatNameIt() {
    List<Mask> masks = new ArrayList<>();
    for (int n = 0; n < 300; n++) {
      masks.add(filtered(new TagFilter(2, List.of("t" + n)), new TagFilter(1, List.of("f"))));
      masks.add(listed(tags("f", "t" + n)));
    }

    assertThat(candidates(masks, tags("f", "t7"))).containsExactly(masks.get(14), masks.get(15));
    assertThat(candidates(masks, tags("f", "other"))).isEmpty();
  }

  @Test
  void everySeriesMeetsTheMasksThatNameNoTagOrMany() {
    List<String> many = IntStream.range(0, 100).mapToObj(n -> "t" + n).toList();
    List<Mask> masks =
        List.of(filtered(), filtered(new TagFilter(2, many)), listed(tags("f"), tags()));

    assertThat(candidates(masks, tags())).isEqualTo(masks);
    assertThat(candidates(masks, tags("f", "t99"))).isEqualTo(masks);
  }

  private static List<Mask> candidates(List<Mask> masks, byte[] tagSet) {
    List<Mask> found = new ArrayList<>();
    new MaskIndex(masks).forEachCandidate(tagSet, 0, tagSet.length, found::add);
    return found;
  }

  private static Mask filtered(TagFilter... filters) {
    return new Mask(Cover.of(List.of(filters), 0, 0), List.of());
  }

  private static Mask listed(byte[]... tagSets) {
    var cover = new Cover.Builder();
    for (byte[] tagSet : tagSets) {
      cover.add(tagSet, 0, 0);
    }
    return new Mask(cover.build(), List.of());
  }

  private static byte[] tags(String... values) {
    var sink = new ByteSink(16);
    for (int i = 0; i < values.length; i++) {
      byte[] text = values[i].getBytes(UTF_8);
      sink.putUnsigned(i + 1);
      sink.putSized(text, 0, text.length);
    }
    return sink.toArray();
  }
}
