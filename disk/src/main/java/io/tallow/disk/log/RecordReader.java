package io.tallow.disk.log;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.EntryFormat.Slot;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the records of some regions for one request, and returns only bytes that it has verified.
 * Small regions share entries, so it reads each entry's directory once for all of them. It blocks.
 */
final class RecordReader {
  /** Most entries fit in this, and then cost one read. */
  private static final int FIRST_READ_BYTES = 8 << 10;

  private static final int MOST_ENTRIES_KEPT = 256;

  /** An entry's first bytes, and the slots of the wanted regions. */
  private record Opened(byte[] start, List<Slot> slots) {}

  private final LongSet regionIds;
  private final Map<Location, Opened> kept = new HashMap<>();

  RecordReader(LongSet regionIds) {
    this.regionIds = regionIds;
  }

  /** Returns the payloads that one of the regions logged in the entry under one epoch. */
  List<byte[]> payloads(long lease, long entry, Location location, long regionId, long epoch)
      throws IOException {
    Opened opened = open(lease, entry, location);
    List<byte[]> payloads = new ArrayList<>(1);
    for (Slot slot : opened.slots) {
      if (slot.regionId() == regionId && slot.epoch() == epoch) {
        int end = slot.offset() + slot.length();
        byte[] payload =
            end <= opened.start.length
                ? Arrays.copyOfRange(opened.start, slot.offset(), end)
                : location.file().read(location.position() + slot.offset(), slot.length());
        Checksums.verify(payload, 0, payload.length, slot.checksum());
        payloads.add(payload);
      }
    }
    return payloads;
  }

  private Opened open(long lease, long entry, Location location) throws IOException {
    Opened opened = kept.get(location);
    if (opened == null) {
      byte[] start =
          location.file().read(location.position(), Math.min(FIRST_READ_BYTES, location.length()));
      Directory directory = EntryReader.directory(location, start);
      directory.requireIdentity(lease, entry);
      opened =
          new Opened(
              start,
              directory.slots().stream()
                  .filter(slot -> regionIds.contains(slot.regionId()))
                  .toList());
      if (opened.slots.size() > 1 && kept.size() < MOST_ENTRIES_KEPT) {
        kept.put(location, opened);
      }
    }
    return opened;
  }
}
