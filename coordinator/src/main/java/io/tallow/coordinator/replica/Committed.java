package io.tallow.coordinator.replica;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Observer;
import io.tallow.coordinator.state.PackedCatalog;
import io.tallow.model.ClusterTime;
import io.tallow.model.version.Since;
import io.tallow.model.version.VersionRange;
import io.tallow.procedure.Ledger;
import io.tallow.wire.Codec;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The state that the coordinators have agreed on. It changes only by applying entries. */
public final class Committed {
  /** The version of entries and snapshots. */
  public static final int FORMAT = 1;

  /**
   * All of it, as immutable values.
   *
   * @param packed only in the stored form, where it takes the place of the tables and regions
   */
  public record Snapshot(
      int format,
      long sequence,
      ClusterState.Image cluster,
      Ledger.Image<Task> ledger,
      @Since(5) @Nullable PackedCatalog packed,
      @Since(value = 5, hint = true) long unconfirmedSince,
      @Since(value = 6, hint = true) @Nullable ClusterTime time) {
    public static Snapshot decode(byte[] bytes) {
      Snapshot stored = Codec.decode(bytes, Snapshot.class);
      if (stored.packed == null) {
        return stored;
      }
      PackedCatalog.Part all = stored.packed.unpack();
      return stored.with(stored.cluster.with(all.tables(), all.regions()), null);
    }

    public byte[] encode() {
      return Codec.encode(
          cluster.version() < PackedCatalog.SINCE
              ? this
              : with(cluster.with(List.of(), List.of()), PackedCatalog.of(cluster)));
    }

    private Snapshot with(ClusterState.Image image, @Nullable PackedCatalog catalog) {
      return new Snapshot(format, sequence, image, ledger, catalog, unconfirmedSince, time);
    }
  }

  private final ClusterState cluster;
  private final Ledger<Task> ledger;
  private final CatalogHistory history;
  private long sequence;
  private long unconfirmedSince;
  private @Nullable ClusterTime time;

  public Committed() {
    this(
        new Snapshot(
            FORMAT, 0, ClusterState.Image.EMPTY, new Ledger<Task>().image(), null, 0, null));
  }

  public Committed(Snapshot snapshot) {
    checkFormat(snapshot.format());
    sequence = snapshot.sequence();
    unconfirmedSince = snapshot.unconfirmedSince();
    time = snapshot.time();
    cluster = new ClusterState(snapshot.cluster());
    ledger = new Ledger<>(snapshot.ledger());
    history = new CatalogHistory(cluster);
  }

  /** Returns false, and changes nothing, for an entry that is repeated or comes too late. */
  public boolean apply(Entry entry, LongConsumer touched) {
    checkFormat(entry.format());
    if (entry.sequence() != sequence + 1) {
      return false;
    }
    sequence++;
    unconfirmedSince = entry.unconfirmedSince();
    time = entry.time();
    if (entry.spentKeys() != null) {
      entry.spentKeys().forEach(cluster.spentKeys()::add);
    }
    Observer observer = new Observer(touched, history::changed);
    for (Change change : entry.changes()) {
      cluster.apply(change, observer);
      if (change instanceof Change.HistorySkipped) {
        history.beginHere();
      }
    }
    entry.events().forEach(ledger::apply);
    return true;
  }

  public Snapshot snapshot() {
    return new Snapshot(
        FORMAT, sequence, cluster.image(), ledger.image(), null, unconfirmedSince, time);
  }

  public ClusterState cluster() {
    return cluster;
  }

  public Ledger<Task> ledger() {
    return ledger;
  }

  public CatalogHistory history() {
    return history;
  }

  public long sequence() {
    return sequence;
  }

  /** As in the latest {@link Entry}. */
  public long unconfirmedSince() {
    return unconfirmedSince;
  }

  /** As in the latest {@link Entry}. */
  public @Nullable ClusterTime time() {
    return time;
  }

  private static void checkFormat(int format) {
    if (format != FORMAT) {
      throw new IllegalStateException(
          "the coordinator's state has format " + format + "; this version reads " + FORMAT);
    }
  }

  /** An older build would drop the components that it does not know from its next snapshot. */
  public void requireSpokenBy(VersionRange build) {
    int version = cluster().version();
    if (version > build.newest()) {
      throw new IllegalStateException(
          "the cluster runs at version " + version + ", and this build speaks " + build);
    }
  }
}
