package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;
import static java.util.Objects.requireNonNull;

import io.tallow.transfer.CsvFile.Line;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Dates the rows of an hour that a clock change repeats. What a row {@linkplain StatedOffsets
 * states} comes first. Otherwise, in a series that is in order of time, rising or falling, the one
 * row at which the clock turns back tells the two hours apart.
 */
final class RepeatedHours {
  /** One of the two hours. */
  enum Choice {
    EARLIER,
    LATER
  }

  private interface Reading {
    Moment of(Moment written, Line line) throws TransferException;
  }

  /** How a series goes through one repeated hour. */
  private static final class Passage {
    final boolean rising;
    final long firstLine;
    long turnLine;
    int rows;
    boolean turnedOnTheSpot;

    Passage(boolean rising, long firstLine) {
      this.rising = rising;
      this.firstLine = firstLine;
    }

    /** The same time twice is a turn in hourly rows. Among more rows it is a row written twice. */
    boolean isClear() {
      return turnLine > firstLine && (!turnedOnTheSpot || rows == 2);
    }
  }

  /** Follows a series on the assumption that it runs in one direction. */
  private static final class Walk {
    final boolean rising;
    final Map<Instant, Passage> passages = new HashMap<>();
    @Nullable Instant last;
    boolean inOrder = true;

    Walk(boolean rising) {
      this.rising = rising;
    }

    void step(Moment moment, @Nullable Instant change, long line) {
      Instant time = rising ? moment.earlier() : moment.later();
      if (change != null) {
        Passage passage = passages.computeIfAbsent(change, _ -> new Passage(rising, line));
        passage.rows++;
        if (passage.turnLine == 0 && advance(time) <= 0) {
          passage.turnLine = line;
          passage.turnedOnTheSpot = advance(time) == 0;
        }
        if (passage.turnLine != 0) {
          time = rising ? moment.later() : moment.earlier();
        }
      }
      inOrder &= advance(time) >= 0;
      last = time;
    }

    private int advance(Instant time) {
      return last == null ? 1 : rising ? time.compareTo(last) : last.compareTo(time);
    }
  }

  private final ZoneId zone;
  private final @Nullable Choice fallback;
  private final StatedOffsets stated;
  private Map<List<@Nullable String>, List<Walk>> asWritten = new HashMap<>();
  private Map<List<@Nullable String>, List<Walk>> asStated = asWritten;

  RepeatedHours(ZoneId zone, @Nullable Choice fallback, StatedOffsets stated) {
    this.stated = stated;
    this.zone = zone;
    this.fallback = fallback;
  }

  /** Reads the whole file, so call it only if a repeated time has been seen. */
  void survey(CsvRows rows) throws IOException {
    asWritten =
        walk(
            rows,
            (moment, line) -> {
              stated.observe(line, moment);
              return moment;
            });
    // The order of the other rows counts only if it agrees with the stated times.
    asStated = stated.conclude() ? walk(rows, stated::narrow) : asWritten;
  }

  private Map<List<@Nullable String>, List<Walk>> walk(CsvRows rows, Reading reading)
      throws IOException {
    Map<List<@Nullable String>, List<Walk>> series = new HashMap<>();
    rows.header()
        .file()
        .read(line -> {
          if (rows.isRow(line)) {
            Moment moment = reading.of(rows.moment(rows.header().time().text(line)), line);
            Instant change = moment.isRepeated() ? change(moment) : null;
            series
                .computeIfAbsent(rows.tags(line), _ -> List.of(new Walk(true), new Walk(false)))
                .forEach(walk -> walk.step(moment, change, line.number()));
          }
          return true;
        });
    return series;
  }

  Instant resolve(Moment moment, List<@Nullable String> tags, Line line, TimeColumns time)
      throws TransferException {
    Moment narrowed = stated.narrow(moment, line);
    if (!narrowed.isRepeated()) {
      Instant ordered = byOrder(asWritten.getOrDefault(tags, List.of()), moment, line);
      if (ordered != null && !ordered.equals(narrowed.earlier())) {
        stated.requireSure(moment, line);
      }
      return narrowed.earlier();
    }
    Instant ordered = byOrder(asStated.getOrDefault(tags, List.of()), moment, line);
    if (ordered != null) {
      return ordered;
    }
    if (fallback == null) {
      throw new TransferException(
          ("line %d: a clock change repeats %s in %s, and the order of its series' rows does not"
                  + " tell which is meant; name the series with --tags, or give --repeated-hour"
                  + " earlier or later, or a fixed --zone such as +01:00")
              .formatted(line.number(), quote(time.text(line)), zone));
    }
    return fallback == Choice.LATER ? moment.later() : moment.earlier();
  }

  private @Nullable Instant byOrder(List<Walk> walks, Moment moment, Line line) {
    Instant change = change(moment);
    List<Passage> clear =
        walks.stream()
            .filter(walk -> walk.inOrder)
            .flatMap(walk -> Stream.ofNullable(walk.passages.get(change)))
            .filter(Passage::isClear)
            .toList();
    if (clear.size() != 1) {
      return null;
    }
    boolean turned = line.number() >= clear.getFirst().turnLine;
    return turned == clear.getFirst().rising ? moment.later() : moment.earlier();
  }

  private Instant change(Moment moment) {
    return requireNonNull(zone.getRules().nextTransition(moment.earlier())).getInstant();
  }
}
