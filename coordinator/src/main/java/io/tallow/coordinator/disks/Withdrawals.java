package io.tallow.coordinator.disks;

import io.tallow.wire.DiskRequest.HeldLog;
import io.tallow.wire.DiskRequest.NoteWithdrawal;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.DiskRequest.Withdrawal;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps withdrawn log entries withdrawn when the coordinators go on from older folders (S11). A
 * disk may still hold such an entry, so the coordinator leaves a note on the disks before it
 * commits a withdrawal, and a {@link Salvage} reads the notes back.
 */
public final class Withdrawals {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private Withdrawals() {}

  /** Gives whether any of the disks has synced the note. All are given the time to. */
  public static CompletableFuture<Boolean> note(
      Network network, Segment withdrawn, List<NodeIdentity> disks) {
    var note = new Withdrawal(withdrawn.lease(), withdrawn.firstEntry(), withdrawn.endEntry());
    CompletableFuture<Boolean> noted = CompletableFuture.completedFuture(false);
    for (NodeIdentity disk : disks) {
      noted =
          network
              .call(disk.address(), new NoteWithdrawal(note, disk.name()), TIMEOUT)
              .handle((_, failure) -> failure == null)
              .thenCombine(noted, Boolean::logicalOr);
    }
    return noted;
  }

  /** Returns a log's segments with the withdrawals that the state does not know. */
  static List<Segment> repeat(long lease, List<Segment> known, Map<String, Stock> stocks) {
    Segment last = known.isEmpty() ? null : known.getLast();
    // The log may have gone on elsewhere. A cut must not make it longer than its known disks hold.
    long heldEnd = last == null ? 0 : heldEnd(last, stocks);
    List<Segment> segments = known;
    for (Stock stock : stocks.values()) {
      for (Withdrawal note :
          Objects.requireNonNullElse(stock.withdrawals(), List.<Withdrawal>of())) {
        if (note.lease() == lease && note.firstEntry() <= heldEnd) {
          segments = without(segments, note);
        }
      }
    }
    return segments;
  }

  /** Cuts each segment that holds some of the entries into three, of which two may be empty. */
  private static List<Segment> without(List<Segment> segments, Withdrawal note) {
    List<Segment> parts = new ArrayList<>();
    int added = 0;
    for (Segment segment : segments) {
      long id = segment.id() + added;
      long first = Math.max(segment.firstEntry(), note.firstEntry());
      long end = Math.min(segment.endEntry(), note.endEntry());
      if (segment.withdrawn() || first >= end) {
        parts.add(segment.part(id, segment.firstEntry(), segment.endEntry()));
      } else {
        parts.add(segment.part(id, segment.firstEntry(), first));
        parts.add(Segment.ofWithdrawn(id + 1, note.lease(), first, end));
        parts.add(segment.part(id + 2, end, segment.endEntry()));
        added += 2;
      }
    }
    return parts;
  }

  private static long heldEnd(Segment last, Map<String, Stock> stocks) {
    return last.replicas().stream()
        .flatMap(replica -> Stream.ofNullable(stocks.get(replica.name())))
        .flatMap(stock -> stock.logs().stream())
        .filter(log -> log.lease() == last.lease())
        .mapToLong(HeldLog::endEntry)
        .reduce(last.firstEntry(), Math::max);
  }
}
