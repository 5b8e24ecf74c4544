package io.tallow.coordinator.procedures;

import io.tallow.model.SchemaChange;
import io.tallow.wire.layout.Layout;

/** Estimates the memory that a queued block of changes holds. */
final class BlockBytes {
  private static final Layout BLOCK = Layout.of(SchemaChange.Block.class);

  /** The objects of a statement, a column or an action, apart from their texts. */
  private static final int BYTES_A_PART = 64;

  private BlockBytes() {}

  static long of(SchemaChange.Block block) {
    long parts = 0;
    for (SchemaChange change : block.changes()) {
      parts +=
          switch (change) {
            case SchemaChange.CreateTable create -> 1 + create.columns().size();
            case SchemaChange.AlterTable alter -> 1 + alter.actions().size();
            default -> 1;
          };
    }
    return 3 * BLOCK.encode(block).totalBytes() + BYTES_A_PART * parts;
  }
}
