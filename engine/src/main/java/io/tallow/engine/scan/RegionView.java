package io.tallow.engine.scan;

import io.tallow.engine.memtable.MemtableView;
import io.tallow.engine.object.ObjectIndex;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Selection;
import io.tallow.model.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The places that hold a region's rows at one moment, oldest first. Any thread may read it. */
public record RegionView(
    KeyRange range, Stamp stamp, List<StoredObject> objects, List<MemtableView> memtables) {
  /** Tells this region from the engine's others, and this list of objects from its other lists. */
  public record Stamp(long region, long version) {
    /** For a view that no scan reads. */
    public static final Stamp NONE = new Stamp(-1, -1);
  }

  /** An object whose index is at hand. */
  public record Indexed(StoredObject object, ObjectIndex index) {}

  /** Reads the indexes of the objects that can hold selected rows. */
  public CompletableFuture<List<Indexed>> indexes(Selection selection) {
    List<CompletableFuture<Indexed>> found = new ArrayList<>();
    for (StoredObject object : objects) {
      if (selection.overlaps(object.extent())) {
        found.add(object.index().thenApply(index -> new Indexed(object, index)));
      }
    }
    return Futures.all(found);
  }
}
