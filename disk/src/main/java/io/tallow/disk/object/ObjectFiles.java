package io.tallow.disk.object;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The folders and files of objects. Every method blocks. */
final class ObjectFiles {
  private static final String ROOT = "objects";
  private static final String INCOMING = "incoming";
  private static final Pattern REGION = Pattern.compile("\\d{1,18}");
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  private final Volume volume;

  ObjectFiles(Volume volume) {
    this.volume = volume;
  }

  /** Deletes half-written objects, and returns the names of all others by region. */
  Map<Long, List<ObjectName>> recover() throws IOException {
    // Up to 0.4.0, they were all in this folder.
    volume.delete(INCOMING);
    Map<Long, List<ObjectName>> regions = new TreeMap<>();
    for (String region : volume.list(ROOT)) {
      if (REGION.matcher(region).matches()) {
        long regionId = Long.parseLong(region);
        List<String> files = volume.list(folder(regionId));
        if (files.contains(INCOMING)) {
          volume.delete(temporaryPath(regionId));
        }
        regions.put(regionId, namesAmong(files));
      }
    }
    if (!regions.isEmpty()) {
      // A killed process may have made a region's folder and not yet synced its name.
      volume.syncFolder(ROOT);
    }
    return regions;
  }

  List<ObjectName> names(long regionId) throws IOException {
    return namesAmong(volume.list(folder(regionId)));
  }

  private static List<ObjectName> namesAmong(List<String> files) {
    return files.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> new ObjectName(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .toList();
  }

  /** Leaves those of the names that have no file, without listing the folder. */
  void removePresent(long regionId, Set<ObjectName> names) throws IOException {
    for (ObjectName name : List.copyOf(names)) {
      try {
        var _ = volume.identity(path(regionId, name));
        names.remove(name);
      } catch (NoSuchFileException _) {
        // It stays among the names.
      }
    }
  }

  /** An object gets its name only once it is whole and synced. One region writes one at a time. */
  void write(long regionId, ObjectName name, byte[] bytes) throws IOException {
    if (!NAME.matcher(fileName(name)).matches()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "after a restart this disk would not find " + name);
    }
    String temporary = temporaryPath(regionId);
    try {
      try (Volume.File file = volume.create(temporary)) {
        ObjectFile.write(file, name, bytes);
        file.sync();
      }
      volume.rename(temporary, path(regionId, name));
    } catch (IOException failure) {
      volume.delete(temporary);
      throw failure;
    }
    syncNames(regionId);
  }

  /**
   * Makes sure of an object that was written before. A killed process may have left its name
   * unsynced.
   */
  void writeUnlessPresent(long regionId, ObjectName name, byte[] bytes) throws IOException {
    if (names(regionId).contains(name)) {
      syncNames(regionId);
    } else {
      write(regionId, name, bytes);
    }
  }

  private void syncNames(long regionId) throws IOException {
    volume.syncFolder(folder(regionId));
  }

  byte[] read(long regionId, ObjectName name, int offset, int length) throws IOException {
    try (Volume.File file = volume.open(path(regionId, name))) {
      return ObjectFile.read(file, name, offset, length);
    }
  }

  void link(long parentId, long childId, List<ObjectName> names) throws IOException {
    for (ObjectName name : names) {
      try {
        volume.link(path(parentId, name), path(childId, name));
      } catch (NoSuchFileException _) {
        // A late request met the parent's deletion. The disk itself is sound.
        throw absence(parentId, name);
      }
    }
    syncNames(childId);
  }

  void delete(long regionId, List<ObjectName> names) throws IOException {
    for (ObjectName name : names) {
      volume.delete(path(regionId, name));
    }
  }

  void deleteRegion(long regionId) throws IOException {
    volume.delete(folder(regionId));
  }

  static TallowException absence(long regionId, ObjectName name) {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "this disk lacks " + name + " of region " + regionId);
  }

  private static String folder(long regionId) {
    return ROOT + "/" + regionId;
  }

  /** In a folder for all regions, files would be made one at a time, and need that synced too. */
  private static String temporaryPath(long regionId) {
    return folder(regionId) + "/" + INCOMING;
  }

  private static String path(long regionId, ObjectName name) {
    return folder(regionId) + "/" + fileName(name);
  }

  private static String fileName(ObjectName name) {
    return name.epoch() + "-" + name.sequence();
  }
}
