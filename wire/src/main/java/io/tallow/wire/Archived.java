package io.tallow.wire;

import io.tallow.model.ObjectName;
import io.tallow.model.version.Since;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where things lie in an archive (S27). These records are stored there, and sent between nodes. */
public final class Archived {
  private Archived() {}

  /** Some bytes of a file. Files are never changed, and their names are never used again. */
  @Since(6)
  public record Place(String file, int offset, int length, int checksum) {}

  /** Where one manifest of a region lies, and every object that it names. */
  @Since(6)
  public record Listing(List<Item> items) {}

  @Since(6)
  public record Item(ObjectName name, Place place) {}

  /** Objects that a region reads where they lie in an archive (S29). Manifests store this. */
  @Since(6)
  public record Remote(String folder, List<Item> items) {
    public static final Remote NONE = new Remote("", List.of());

    public static Remote ofSection(byte[] section) {
      return section.length == 0 ? NONE : Codec.decode(section, Remote.class);
    }

    public byte[] toSection() {
      return items.isEmpty() ? new byte[0] : Codec.encode(this);
    }

    public Remote only(Collection<ObjectName> names) {
      Set<ObjectName> wanted = new HashSet<>(names);
      List<Item> left = items.stream().filter(item -> wanted.contains(item.name)).toList();
      return left.isEmpty() ? NONE : new Remote(folder, left);
    }

    public long bytes() {
      return items.stream().mapToLong(item -> item.place.length()).sum();
    }
  }

  /** One manifest of a region, and the place of its {@link Listing}. */
  @Since(6)
  public record Stored(long regionId, ObjectName manifest, Place listing) {}

  /**
   * The records of consecutive log entries, without those that were withdrawn.
   *
   * @param directory says where each region's records lie in the same file
   */
  @Since(6)
  public record LogPiece(
      long lease, long firstEntry, long endEntry, long highestStamp, Place directory) {}

  /**
   * One checkpoint in an archive.
   *
   * @param base the round whose whole catalog it builds on
   * @param round the first that holds all of it
   * @param millis its moment, by the leader's clock
   * @param cut that of the entry which it precedes
   */
  @Since(6)
  public record Point(
      String history, long base, long round, long stamp, long millis, LeaderTime cut) {}

  /**
   * The checkpoint that an operator asks for. Without a time or a procedure it is the latest.
   *
   * @param history null for the cluster's own, or else the archive's only one
   * @param beforeProcedure the id of one whose commit it precedes, or 0
   * @param leastRound the round that the latest checkpoint must be of, at least
   * @param oldSiteStopped the operator states that the site which handed over has taken no write
   *     since, and will take none
   */
  @Since(6)
  public record Wish(
      @Nullable String history,
      @Nullable Long atMillis,
      long beforeProcedure,
      long leastRound,
      @Since(value = 7, hint = true) boolean oldSiteStopped) {
    public static final Wish LATEST = new Wish(null, null, 0);
    private static final Pattern WITH_ROUND = Pattern.compile("(.+)@(\\d{1,18})");

    public Wish(@Nullable String history, @Nullable Long atMillis, long beforeProcedure) {
      this(history, atMillis, beforeProcedure, 0, false);
    }

    public Wish withOldSiteStopped() {
      return new Wish(history, atMillis, beforeProcedure, leastRound, true);
    }

    public boolean isLatest() {
      return atMillis == null && beforeProcedure == 0;
    }

    /** A wish that names a round is for the hand-over that ended with it. */
    public boolean needsHandOver() {
      return leastRound != 0 && isLatest();
    }

    /** Names a history so that its latest checkpoint cannot be taken from an earlier round. */
    public static String historyThrough(Point point) {
      return point.history() + "@" + point.round();
    }

    /** {@code history} is an id, or what {@link #historyThrough} gives. */
    public static Wish of(@Nullable String history, @Nullable Long atMillis, long beforeProcedure) {
      Matcher parts = WITH_ROUND.matcher(history == null ? "" : history);
      return parts.matches()
          ? new Wish(
              parts.group(1), atMillis, beforeProcedure, Long.parseLong(parts.group(2)), false)
          : new Wish(history, atMillis, beforeProcedure);
    }
  }

  /** A checkpoint, and the names of its databases. */
  @Since(6)
  public record Found(Point point, List<String> databases) {}

  /**
   * All that it takes to rebuild a region from an archive.
   *
   * @param listing null if it has no manifest
   * @param pieces for each of the checkpoint's logs, those that cover it, in order
   */
  @Since(6)
  public record Region(
      RegionCheckpoint checkpoint, @Nullable Place listing, List<List<LogPiece>> pieces) {}
}
