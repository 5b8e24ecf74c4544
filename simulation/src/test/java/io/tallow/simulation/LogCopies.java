package io.tallow.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest.AppendEntries;
import io.tallow.wire.DiskRequest.AppendStatus;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Request;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Links;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Learns from the network which disk nodes have synced each log entry. */
final class LogCopies implements Links.Observer {
  private record Entry(long lease, long number, String bytes) {}

  private final Map<Entry, Set<Address>> holders = new HashMap<>();

  @Override
  public void answered(Address node, Request<?> request, Object reply, Throwable failure) {
    if (request instanceof AppendEntries append
        && (reply == AppendStatus.ACCEPTED
            || reply == AppendStatus.ACCEPTED_LEAVING
            || reply == AppendStatus.ACCEPTED_PRESSING)) {
      long number = append.firstEntry();
      for (byte[] bytes : append.entries()) {
        Entry entry = new Entry(append.lease(), number++, new String(bytes, ISO_8859_1));
        holders.computeIfAbsent(entry, _ -> new HashSet<>()).add(node);
      }
    }
  }

  /** Matches the batches of rows that only other replicas of the segment have. */
  Predicate<byte[]> batchesMissingOn(NodeIdentity replica, Segment open) {
    List<Entry> missing =
        holders.keySet().stream()
            .filter(entry -> entry.lease() == open.lease() && entry.number() >= open.firstEntry())
            .filter(entry -> !holders.get(entry).contains(replica.address()))
            .toList();
    return batch ->
        missing.stream().anyMatch(entry -> entry.bytes().contains(new String(batch, ISO_8859_1)));
  }
}
