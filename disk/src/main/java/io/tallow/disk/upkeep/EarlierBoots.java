package io.tallow.disk.upkeep;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * The boot ids under which a folder has lately run. They show a seal that it is no new one (S12).
 */
public final class EarlierBoots {
  private static final int KEPT = 16;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private EarlierBoots() {}

  /**
   * Blocks while it reads. Nothing waits for the write, since a missing id only makes a seal wait
   * for every replica.
   */
  public static List<Long> readAndAdd(Loop loop, Volume volume, long bootId) throws IOException {
    var file = new NumbersFile(volume, "boots");
    long[] earlier = file.read(KEPT).orElseGet(() -> new long[KEPT]);
    long[] all = new long[KEPT];
    all[0] = bootId;
    System.arraycopy(earlier, 0, all, 1, KEPT - 1);
    store(loop, file, all);
    return Arrays.stream(earlier).filter(id -> id != 0).boxed().toList();
  }

  /** The disk may be full at the start, and take logs for months afterwards. */
  private static void store(Loop loop, NumbersFile file, long[] boots) {
    loop.offload(
            () -> {
              file.write(boots);
              return true;
            })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            loop.schedule(RETRY_PAUSE, () -> store(loop, file, boots));
          }
        });
  }
}
