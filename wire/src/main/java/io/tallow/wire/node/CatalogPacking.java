package io.tallow.wire.node;

import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PackedEntries;
import io.tallow.wire.Route;
import io.tallow.wire.layout.Layout;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Compresses the catalog's feed. Every gateway is sent it, so its size decides how soon the last
 * one learns of a large failover.
 */
public final class CatalogPacking {
  private static final int NO_OWNER = -1;

  /** What is compressed. An owner is far larger than the rest of a route, so it is named once. */
  public record Entries(
      List<TableSchema> tables, List<NodeIdentity> owners, List<ShortRoute> routes) {}

  /** A route, with its region's id as the step from the one before. */
  public record ShortRoute(long idStep, long tableId, KeyRange range, long epoch, int owner) {}

  private CatalogPacking() {}

  public static CatalogDelta pack(CatalogDelta delta) {
    var entries = new Entries(delta.tables(), new ArrayList<>(), new ArrayList<>());
    IdentityHashMap<NodeIdentity, Integer> numbers = new IdentityHashMap<>();
    long lastId = 0;
    for (Route route : delta.routes()) {
      NodeIdentity owner = route.owner();
      if (owner != null && numbers.putIfAbsent(owner, numbers.size()) == null) {
        entries.owners.add(owner);
      }
      entries.routes.add(
          new ShortRoute(
              route.regionId() - lastId,
              route.tableId(),
              route.range(),
              route.epoch(),
              numbers.getOrDefault(owner, NO_OWNER)));
      lastId = route.regionId();
    }
    var bytes = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(bytes, deflater)) {
      out.write(Layout.of(Entries.class).toBytes(entries));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return delta.packedAs(new PackedEntries(bytes.toByteArray()));
  }

  /** Adds all of a page's entries, packed or not. */
  static void addAll(CatalogDelta delta, CatalogDelta page) {
    delta.addAll(page);
    PackedEntries packed = page.packed();
    if (packed == null) {
      return;
    }
    Entries entries;
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed.deflated()))) {
      entries = (Entries) Layout.of(Entries.class).fromBytes(in.readAllBytes());
    } catch (IOException damaged) {
      throw new UncheckedIOException(damaged);
    }
    delta.tables().addAll(entries.tables);
    long id = 0;
    for (ShortRoute route : entries.routes) {
      id += route.idStep;
      NodeIdentity owner = route.owner == NO_OWNER ? null : entries.owners.get(route.owner);
      delta.routes().add(new Route(id, route.tableId, route.range, route.epoch, owner));
    }
  }
}
