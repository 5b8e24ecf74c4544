package io.tallow.engine;

import io.tallow.engine.scan.RegionView;
import io.tallow.model.memory.MemoryBudget;

/** A snapshot that this engine can scan. */
interface ViewedSnapshot extends RegionStore.Snapshot {
  RegionView viewFor(MemoryBudget.Reservation scan);
}
