package io.tallow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.engine.object.Section;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class SectionsTest {
  private static final TableSchema SCHEMA = Turbines.schema(Turbines.ALL, 0);

  private final TestRegion region = new TestRegion();

  @Test
  void aSectionOutlivesRewritesAndSplitsUntilItIsRemoved() {
    region.apply(
        Turbines.batch(List.<Object[]>of(new Object[] {1L, "f", "t", 1.0, 2L, "a", null, 3.0})));
    region.flush(SCHEMA, 1);
    assertThat(versionAfterPutting(new byte[] {7, 8})).isEqualTo(4);

    region.compact(SCHEMA, 2, true);
    region.reopen(new KeyRange(0, Long.MAX_VALUE));
    assertThat(region.store.section(Section.RECENT_BATCHES)).containsExactly(7, 8);

    assertThat(versionAfterPutting(new byte[0])).isEqualTo(1);
    assertThat(region.store.section(Section.RECENT_BATCHES)).isEmpty();
  }

  private int versionAfterPutting(byte[] contents) {
    RegionStore.Rewrite rewrite = region.store.relist(SCHEMA, 1);
    rewrite.put(Section.RECENT_BATCHES, contents);
    region.run(rewrite, () -> {});
    return region.folder.objects.get(region.store.liveObjects().getFirst())[0];
  }
}
