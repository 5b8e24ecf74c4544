package io.tallow.disk.log;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.EntryFormat.Slot;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the records of some regions for one request, and returns only bytes that it has verified.
 * Small regions share entries, so it reads each entry's directory once for all of them. It blocks.
 */
final class RecordReader {
  /** Up to this size, one read of the whole entry costs less than two of its parts. */
  private static final int SMALL_ENTRY_BYTES = 8 << 10;

  /** Most directories fit in this. */
  private static final int USUAL_DIRECTORY_BYTES = 1 << 10;

  private static final int MOST_ENTRIES_KEPT = 256;

  /** An entry's first bytes, and the slots of the wanted regions. */
  private record Opened(Location location, byte[] start, int startBytes, List<Slot> slots) {
    boolean isAt(Location other) {
      return location.position() == other.position() && location.file().equals(other.file());
    }
  }

  private final LongSet regionIds;

  /** By the entry's number, which entries of several logs may have. */
  private final Long2ObjectMap<Opened> kept = new Long2ObjectOpenHashMap<>();

  private final byte[] latestStart = new byte[SMALL_ENTRY_BYTES];

  RecordReader(LongSet regionIds) {
    this.regionIds = regionIds;
  }

  /** Returns the payloads that one of the regions logged in the entry under one epoch. */
  List<byte[]> payloads(long lease, long entry, Location location, long regionId, long epoch)
      throws IOException {
    Opened opened = kept.get(entry);
    if (opened == null || !opened.isAt(location)) {
      opened = open(lease, entry, location);
    }
    List<byte[]> payloads = new ArrayList<>(1);
    for (int i = 0; i < opened.slots.size(); i++) {
      Slot slot = opened.slots.get(i);
      if (slot.regionId() == regionId && slot.epoch() == epoch) {
        int end = slot.offset() + slot.length();
        byte[] payload =
            end <= opened.startBytes
                ? Arrays.copyOfRange(opened.start, slot.offset(), end)
                : location.file().read(location.position() + slot.offset(), slot.length());
        Checksums.verify(payload, 0, payload.length, slot.checksum());
        payloads.add(payload);
      }
    }
    return payloads;
  }

  private Opened open(long lease, long entry, Location location) throws IOException {
    int length = location.length() <= SMALL_ENTRY_BYTES ? location.length() : USUAL_DIRECTORY_BYTES;
    location.file().read(location.position(), latestStart, length);
    Directory directory = EntryReader.directory(location, latestStart, 0, length);
    directory.requireIdentity(lease, entry);
    List<Slot> slots = new ArrayList<>(2);
    for (int i = 0; i < directory.slots().size(); i++) {
      Slot slot = directory.slots().get(i);
      if (regionIds.contains(slot.regionId())) {
        slots.add(slot);
      }
    }
    if (slots.size() > 1 && kept.size() < MOST_ENTRIES_KEPT) {
      kept.put(entry, new Opened(location, Arrays.copyOf(latestStart, length), length, slots));
    }
    return new Opened(location, latestStart, length, slots);
  }
}
