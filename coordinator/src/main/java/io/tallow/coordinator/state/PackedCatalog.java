package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.wire.layout.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/**
 * A snapshot's tables and regions, which are nearly all of a large one. They are encoded as
 * messages are, which is several times quicker to read, and in parts that can be read side by side.
 */
@Since(5)
public record PackedCatalog(List<byte[]> parts) {
  public static final int SINCE = 5;

  private static final int TABLES_IN_A_PART = 64;
  private static final int REGIONS_IN_A_PART = 4096;

  /** What each part encodes. */
  public record Part(List<Table> tables, List<Region> regions) {}

  public static PackedCatalog of(ClusterState.Image image) {
    List<byte[]> parts = new ArrayList<>();
    image.tables().stream()
        .gather(Gatherers.windowFixed(TABLES_IN_A_PART))
        .forEach(tables -> parts.add(encode(new Part(tables, List.of()))));
    image.regions().stream()
        .gather(Gatherers.windowFixed(REGIONS_IN_A_PART))
        .forEach(regions -> parts.add(encode(new Part(List.of(), regions))));
    return new PackedCatalog(parts);
  }

  public Part unpack() {
    Map<String, String> diskNames = new ConcurrentHashMap<>();
    List<Part> all = parts.parallelStream().map(bytes -> decode(bytes, diskNames)).toList();
    return new Part(
        all.stream().flatMap(part -> part.tables.stream()).toList(),
        all.stream().flatMap(part -> part.regions.stream()).toList());
  }

  private static byte[] encode(Part part) {
    return Layout.of(Part.class).toBytes(part);
  }

  private static Part decode(byte[] bytes, Map<String, String> diskNames) {
    var part = (Part) Layout.of(Part.class).fromBytes(bytes);
    return new Part(
        part.tables, part.regions.stream().map(region -> sharing(diskNames, region)).toList());
  }

  /** Its own copies of its disks' names would be half of a region's memory. */
  private static Region sharing(Map<String, String> diskNames, Region region) {
    Contents old = region.contents();
    List<String> disks =
        old.disks().stream().map(name -> diskNames.computeIfAbsent(name, _ -> name)).toList();
    return region.with(
        new Contents(
            old.placementVersion(), disks, old.manifest(), old.replay(), old.flushedBefore()));
  }
}
