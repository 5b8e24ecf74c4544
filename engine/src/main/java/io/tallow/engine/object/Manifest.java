package io.tallow.engine.object;

import static io.tallow.model.version.ManifestVersions.VERSION_WITH_DIGEST;
import static io.tallow.model.version.ManifestVersions.VERSION_WITH_MINUTES;
import static io.tallow.model.version.ManifestVersions.VERSION_WITH_SECTIONS;
import static java.util.Objects.requireNonNull;

import io.tallow.engine.series.Cover;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Mask;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.FlushMark;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a region has stored: runs, of which later ones win over earlier ones, a digest, {@link
 * StoredRollup}s and {@link Section}s.
 *
 * <p>The digest repeats the last row of each series in the oldest runs, and each field's last value
 * there. A scan for last values reads it in their place, and so finds a series that fell silent
 * years ago without reading those years. It may hold more of what was written than that.
 */
public final class Manifest {
  public static final Manifest EMPTY =
      new Manifest(List.of(), List.of(), 0, List.of(), Sections.NONE, Corrections.NONE, List.of());

  private final List<Run> runs;
  private final List<StoredObject> objects;
  private final List<StoredObject> digest;
  private final int digestedRuns;

  /**
   * Totals that 0.3.0 and 0.4.0 stored. Nothing reads them, but they stay while they are listed.
   */
  private final List<StoredObject> formerMinutes;

  private final Sections sections;
  private final Corrections corrections;
  private final List<StoredRollup> rollups;
  private final long minTime;
  private final long maxTime;

  private Manifest(
      List<Run> runs,
      List<StoredObject> digest,
      int digestedRuns,
      List<StoredObject> formerMinutes,
      Sections sections,
      Corrections corrections,
      List<StoredRollup> rollups) {
    this.rollups = rollups;
    this.sections = sections;
    this.formerMinutes = formerMinutes;
    this.runs = runs;
    this.objects = Run.objectsOf(runs);
    this.corrections = corrections.within(objects);
    this.minTime = minTimeOf(objects);
    this.maxTime =
        objects.stream().mapToLong(each -> each.extent().maxTime()).max().orElse(Long.MIN_VALUE);
    this.digest = digestedRuns == 0 ? List.of() : digest;
    this.digestedRuns = digest.isEmpty() ? 0 : digestedRuns;
  }

  /** Returns the runs, oldest first. */
  public List<Run> runs() {
    return runs;
  }

  /** Returns the objects of the runs, oldest first. */
  public List<StoredObject> objects() {
    return objects;
  }

  /** Returns those and the objects of its rollups, which may be all that is left of the rows. */
  public Stream<StoredObject> rowsAndBuckets() {
    return Stream.concat(
        objects.stream(), rollups.stream().flatMap(each -> each.buckets().objects.stream()));
  }

  public List<StoredObject> digest() {
    return digest;
  }

  /** Returns how many of the oldest runs the digest stands for. */
  public int digestedRuns() {
    return digestedRuns;
  }

  public List<StoredObject> allObjects() {
    return Stream.concat(
            Stream.of(formerMinutes, digest, objects, corrections.stagedRows()),
            rollups.stream().map(each -> each.buckets().allObjects()))
        .flatMap(List::stream)
        .toList();
  }

  public List<StoredRollup> rollups() {
    return rollups;
  }

  public @Nullable StoredRollup rollupOfMinutes() {
    return rollups.stream().filter(StoredRollup::isOfMinutes).findAny().orElse(null);
  }

  public Manifest withRollupOfMinutes(@Nullable StoredRollup other) {
    return withRollups(
        Stream.concat(
                rollups.stream().filter(each -> !each.isOfMinutes()), Stream.ofNullable(other))
            .toList());
  }

  public Manifest withRollups(List<StoredRollup> others) {
    return new Manifest(runs, digest, digestedRuns, formerMinutes, sections, corrections, others);
  }

  public Manifest withEachRollup(UnaryOperator<StoredRollup> change) {
    return rollups.isEmpty() ? this : withRollups(rollups.stream().map(change).toList());
  }

  /** Returns it as it is once it has been encoded. */
  public Manifest withoutFormerMinutes() {
    return new Manifest(runs, digest, digestedRuns, List.of(), sections, corrections, rollups);
  }

  /** Returns a section's contents, which are empty if it has none. */
  public byte[] section(Section section) {
    return sections.get(section);
  }

  public Manifest withSection(Section section, byte[] contents) {
    return new Manifest(
        runs,
        digest,
        digestedRuns,
        formerMinutes,
        sections.with(section, contents),
        corrections,
        rollups);
  }

  public @Nullable Primer primer() {
    return Primer.ofSection(section(Section.PRIMER));
  }

  public Manifest withPrimer(@Nullable Primer primer) {
    return withSection(Section.PRIMER, primer == null ? new byte[0] : primer.toSection());
  }

  public Corrections corrections() {
    return corrections;
  }

  public Manifest staging(Corrections.@Nullable Staged staged) {
    return new Manifest(
            runs,
            digest,
            digestedRuns,
            formerMinutes,
            sections,
            new Corrections(corrections.masks(), staged),
            rollups)
        .withEachRollup(each -> each.staging(List.of()));
  }

  /** Returns the number of runs up to the last that has one of some objects. */
  public int runsThrough(Set<ObjectName> names) {
    int count = names.isEmpty() ? 0 : runs.size();
    while (count > 0
        && runs.get(count - 1).objects().stream().noneMatch(each -> names.contains(each.name()))) {
      count--;
    }
    return count;
  }

  /**
   * Puts the staged correction into effect. Its masks hide the old values, and its rows become a
   * run before all that were flushed since, so later writes win. Summaries that it touches go.
   */
  public Manifest corrected(long nowNanos) {
    Corrections.Staged staged = requireNonNull(corrections.staged());
    Corrections added = new Corrections(staged.masks(), null);
    int position = runsThrough(staged.read());
    List<Run> all = new ArrayList<>();
    for (Run run : runs) {
      List<StoredObject> left =
          run.objects().stream().filter(each -> !isAllHidden(each, added)).toList();
      all.add(new Run(left, run.firstFlush(), run.lastFlush()));
    }
    all.add(position, runAt(position, staged.rows(), nowNanos));
    boolean keepsDigest = position >= digestedRuns;
    for (Corrections.Applied each : staged.masks()) {
      Cover cover = each.mask().cover();
      keepsDigest &= digest.stream().noneMatch(object -> cover.overlapsInTime(object.extent()));
    }
    List<Corrections.Applied> masks =
        Stream.concat(corrections.masks().stream(), staged.masks().stream()).toList();
    return new Manifest(
            all,
            digest,
            keepsDigest ? digestedRuns : 0,
            formerMinutes,
            sections,
            new Corrections(masks, null),
            rollups)
        .keeping(_ -> true)
        .withPrimer(null)
        .withEachRollup(each -> each.corrected(staged.times(), nowNanos));
  }

  /**
   * Adds a run just after the place of the staged correction. It must only repeat values that the
   * region has, so that no summary is outdated, and it is harmless if the correction is discarded.
   */
  public Manifest repeating(List<StoredObject> rows, long nowNanos) {
    if (rows.isEmpty()) {
      return this;
    }
    int position = runsThrough(requireNonNull(corrections.staged()).read());
    List<Run> all = new ArrayList<>(runs);
    all.add(position, runAt(position, rows, nowNanos));
    int digested = position < digestedRuns ? digestedRuns + 1 : digestedRuns;
    return new Manifest(all, digest, digested, formerMinutes, sections, corrections, rollups);
  }

  private Run runAt(int position, List<StoredObject> rows, long nowNanos) {
    long flushTime =
        position > 0
            ? runs.get(position - 1).lastFlush()
            : runs.isEmpty() ? nowNanos : runs.getFirst().firstFlush();
    return new Run(rows, flushTime, flushTime);
  }

  /** Returns it without some rows. No correction may be staged. */
  Manifest hiding(List<Cover> covers, long nowNanos) {
    List<Corrections.Applied> masks = new ArrayList<>();
    for (Cover cover : covers) {
      Set<ObjectName> reached =
          Corrections.namesOf(objects.stream().filter(each -> cover.overlapsInTime(each.extent())));
      masks.add(new Corrections.Applied(new Mask(cover, List.of()), reached, nowNanos));
    }
    return staging(
            new Corrections.Staged(
                0, 0, Corrections.namesOf(objects.stream()), masks, List.of(), false))
        .corrected(nowNanos);
  }

  /**
   * Returns it without the rows before a time, which reads no object. Unlike a correction, that
   * outdates no bucket: the rows have expired. No correction may be staged.
   */
  public Manifest maskingBefore(long time, long nowNanos) {
    Set<ObjectName> reached =
        Corrections.namesOf(objects.stream().filter(each -> each.extent().minTime() < time));
    List<Corrections.Applied> masks = new ArrayList<>(corrections.masks());
    masks.removeIf(each -> each.mask().cover().maxTime() < time);
    var mask = new Mask(Cover.of(List.of(), minTime, time - 1), List.of());
    masks.add(new Corrections.Applied(mask, reached, nowNanos));
    return new Manifest(
        runs,
        digest,
        minTimeOf(digest) < time ? 0 : digestedRuns,
        formerMinutes,
        sections,
        new Corrections(masks, null),
        rollups);
  }

  /** Returns a time before which no scan can find a row, whatever the TTL. */
  public long minUnmaskedTime() {
    return Math.min(
        minTimeOf(digest),
        objects.stream().mapToLong(this::minUnmaskedTime).min().orElse(Long.MAX_VALUE));
  }

  private long minUnmaskedTime(StoredObject object) {
    long first = object.extent().minTime();
    for (Corrections.Applied each : corrections.of(object)) {
      Cover cover = each.mask().cover();
      if (each.mask().hidesRows() && cover.includesStartOf(object.extent())) {
        first = Math.max(first, Math.min(cover.maxTime(), Long.MAX_VALUE - 1) + 1);
      }
    }
    return first;
  }

  static TimeSet timesOf(List<StoredObject> objects) {
    return TimeSet.unionOf(
        objects.stream()
            .map(each -> new TimeSet.Range(each.extent().minTime(), each.extent().maxTime())));
  }

  private static boolean isAllHidden(StoredObject object, Corrections by) {
    return by.of(object).stream()
        .anyMatch(each -> each.mask().hidesRows() && each.mask().cover().includes(object.extent()));
  }

  /** Returns the earliest time in any object, or {@code Long.MAX_VALUE}. */
  public long minTime() {
    return minTime;
  }

  /** Returns the latest time in any object, or {@code Long.MIN_VALUE}. */
  public long maxTime() {
    return maxTime;
  }

  static long minTimeOf(List<StoredObject> objects) {
    return objects.stream().mapToLong(each -> each.extent().minTime()).min().orElse(Long.MAX_VALUE);
  }

  /** Tells whether the digest can stand in for a scan that ends at a time. */
  public boolean hasDigestThrough(long maxTime) {
    return !digest.isEmpty()
        && digest.stream().allMatch(each -> each.extent().maxTime() <= maxTime);
  }

  /** Returns the digest and the runs after it, oldest first. */
  public List<StoredObject> objectsWithLastValues() {
    List<StoredObject> later = Run.objectsOf(runs.subList(digestedRuns, runs.size()));
    return Stream.concat(digest.stream(), later.stream()).toList();
  }

  /** Returns a measure of the time that reading some objects takes: each costs a read at least. */
  public static long costOf(List<StoredObject> objects) {
    return objects.stream()
        .mapToLong(each -> each.summary().bytes() + StoredObject.LARGE_PAGE_BYTES)
        .sum();
  }

  /** Puts a run in place of none or more. */
  public Manifest replacing(int start, int end, Run run) {
    List<Run> all = new ArrayList<>(runs.subList(0, start));
    all.add(run);
    all.addAll(runs.subList(end, runs.size()));
    boolean isDigested = start < digestedRuns && end <= digestedRuns;
    return new Manifest(
        all,
        digest,
        isDigested ? digestedRuns + 1 - (end - start) : Math.min(digestedRuns, start),
        formerMinutes,
        sections,
        corrections,
        rollups);
  }

  public Manifest withDigest(List<StoredObject> lastValues, int ofRuns) {
    return new Manifest(runs, lastValues, ofRuns, formerMinutes, sections, corrections, rollups);
  }

  /** Returns it with only the objects that have keys in a range. */
  public Manifest within(KeyRange range) {
    Predicate<Extent> isOwn = extent -> range.overlaps(extent.keys());
    return keeping(isOwn).withEachRollup(each -> each.withBuckets(each.buckets().keeping(isOwn)));
  }

  /** Returns it with only some of its objects, and without the runs that have none left. */
  public Manifest keeping(Predicate<Extent> wanted) {
    List<Run> kept = new ArrayList<>();
    int keptDigested = 0;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      List<StoredObject> left = keeping(run.objects(), wanted);
      if (!left.isEmpty()) {
        kept.add(new Run(left, run.firstFlush(), run.lastFlush()));
        keptDigested += i < digestedRuns ? 1 : 0;
      }
    }
    List<StoredObject> lastValues = keeping(digest, wanted);
    Corrections.Staged staged = corrections.staged();
    // A digest that outlived deleted rows would bring them back if the TTL were raised.
    boolean outlives = minTimeOf(lastValues) < minTimeOf(Run.objectsOf(kept));
    return new Manifest(
        kept,
        outlives ? List.of() : lastValues,
        keptDigested,
        keeping(formerMinutes, wanted),
        sections,
        staged == null
            ? corrections
            : new Corrections(corrections.masks(), staged.withRows(keeping(staged.rows(), wanted))),
        rollups);
  }

  private static List<StoredObject> keeping(List<StoredObject> objects, Predicate<Extent> wanted) {
    return objects.stream().filter(object -> wanted.test(object.extent())).toList();
  }

  public byte[] encode() {
    byte[] expiryTime = sections.get(Section.EXPIRY_TIME);
    Sections all =
        sections
            .with(Section.EXPIRY_TIME, new byte[0])
            .with(Section.FLUSH_MARK, new byte[0])
            .with(Section.SETTLED, new byte[0])
            .with(Section.CORRECTIONS, corrections.encode())
            .with(Section.ROLLUPS, StoredRollup.encode(rollups));
    int version =
        all.isEmpty() && expiryTime.length == 0 ? versionWithoutSections() : VERSION_WITH_SECTIONS;
    ByteSink sink = Frames.open(new ByteSink(256), version);
    sink.putUnsigned(runs.size());
    for (Run run : runs) {
      sink.putLong(run.firstFlush());
      sink.putLong(run.lastFlush());
      write(run.objects(), sink);
    }
    if (version >= VERSION_WITH_DIGEST) {
      write(digest, sink);
      sink.putUnsigned(digestedRuns);
    }
    if (version >= VERSION_WITH_MINUTES) {
      writeNoMinutes(expiryTime.length == 0 ? 0 : ByteBuffer.wrap(expiryTime).getLong(), sink);
    }
    if (version >= VERSION_WITH_SECTIONS) {
      all.writeTo(sink);
    }
    SettledMark.write(sections.get(Section.SETTLED), sink);
    byte[] mark = sections.get(Section.FLUSH_MARK);
    sink.put(mark, 0, mark.length);
    return Frames.close(sink);
  }

  /** Earlier releases can thus read a manifest that uses nothing new. */
  private int versionWithoutSections() {
    return digest.isEmpty() ? Frames.FIRST_VERSION : VERSION_WITH_DIGEST;
  }

  static void write(List<StoredObject> objects, ByteSink sink) {
    sink.putUnsigned(objects.size());
    for (StoredObject object : objects) {
      sink.putUnsigned(object.name().epoch());
      sink.putUnsigned(object.name().sequence());
      object.summary().writeTo(sink);
    }
  }

  public static Manifest decode(
      ObjectName name, byte[] bytes, RegionObjects folder, PageCache cache) {
    byte[] flushMark = FlushMark.sectionIn(bytes);
    return decodeUpToMark(name, bytes, folder, cache)
        .withSection(Section.FLUSH_MARK, flushMark)
        .withSection(Section.SETTLED, SettledMark.sectionIn(bytes, flushMark.length));
  }

  private static Manifest decodeUpToMark(
      ObjectName name, byte[] bytes, RegionObjects folder, PageCache cache) {
    ByteSource source =
        new ByteSource(Frames.checked(bytes, name, folder, VERSION_WITH_SECTIONS), Frames.CONTENTS);
    List<Run> runs = new ArrayList<>();
    for (int runsLeft = source.getCount(); runsLeft > 0; runsLeft--) {
      long firstFlush = source.getLong();
      long lastFlush = source.getLong();
      runs.add(new Run(read(source, folder, cache), firstFlush, lastFlush));
    }
    if (bytes[0] < VERSION_WITH_DIGEST) {
      return new Manifest(
          runs, List.of(), 0, List.of(), Sections.NONE, Corrections.NONE, List.of());
    }
    List<StoredObject> digest = read(source, folder, cache);
    int digestedRuns = source.getCount();
    List<StoredObject> formerMinutes =
        bytes[0] < VERSION_WITH_MINUTES ? List.of() : readFormerMinutes(source, folder, cache);
    Sections sections =
        bytes[0] < VERSION_WITH_SECTIONS ? Sections.NONE : readSections(source, name);
    return new Manifest(
        runs,
        digest,
        digestedRuns,
        formerMinutes,
        sections.with(Section.CORRECTIONS, new byte[0]).with(Section.ROLLUPS, new byte[0]),
        Corrections.decode(sections.get(Section.CORRECTIONS), folder, cache),
        StoredRollup.decode(name, sections.get(Section.ROLLUPS), folder, cache));
  }

  private static void writeNoMinutes(long expiryTime, ByteSink sink) {
    sink.putUnsigned(0);
    write(List.of(), sink);
    sink.putLong(expiryTime);
    sink.putLong(Long.MIN_VALUE);
  }

  /** Steps over the names and cells of their aggregates. */
  private static List<StoredObject> readFormerMinutes(
      ByteSource source, RegionObjects folder, PageCache cache) {
    for (int left = source.getCount(); left > 0; left--) {
      source.skip(source.getCount());
      source.getCount();
      source.getCount();
    }
    return read(source, folder, cache);
  }

  /** Begins with the two times for which the former minutes held. */
  private static Sections readSections(ByteSource source, ObjectName name) {
    long expiryTime = source.getLong();
    source.skip(Long.BYTES);
    Sections tagged = Sections.readFrom(source, name);
    return expiryTime == 0
        ? tagged
        : tagged.with(
            Section.EXPIRY_TIME, ByteBuffer.allocate(Long.BYTES).putLong(expiryTime).array());
  }

  static List<StoredObject> read(ByteSource source, RegionObjects folder, PageCache cache) {
    List<StoredObject> objects = new ArrayList<>();
    for (int objectsLeft = source.getCount(); objectsLeft > 0; objectsLeft--) {
      ObjectName object = new ObjectName(source.getUnsigned(), source.getUnsigned());
      objects.add(new StoredObject(object, ObjectSummary.readFrom(source), folder, cache));
    }
    return objects;
  }
}
