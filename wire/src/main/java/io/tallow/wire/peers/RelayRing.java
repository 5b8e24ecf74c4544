package io.tallow.wire.peers;

import io.tallow.model.bytes.HashSlots;
import io.tallow.wire.Address;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The possible relays, in an order on which all nodes agree. Everyone who seeks a silent peer tries
 * the nodes that follow it in the ring. Each relay opens a connection to that peer, so if callers
 * chose for themselves, a peer that is only late would get a handshake from most of the cluster.
 */
final class RelayRing {
  private static final int RELAYS_A_SEARCH = 2;

  /** If none of so many reaches the peer, the leader's suggestions are the better hope. */
  private static final int MOST_TRIED = 32;

  private final List<Address> relays;
  private final long[] places;

  RelayRing(Stream<Address> possibleRelays) {
    relays = possibleRelays.sorted(Comparator.comparingLong(RelayRing::place)).toList();
    places = relays.stream().mapToLong(RelayRing::place).toArray();
  }

  /** The relays for one search, where each further search takes the next ones. */
  List<Address> toward(Address peer, int search) {
    int found = Arrays.binarySearch(places, place(peer));
    int first = found < 0 ? -found - 1 : found + 1;
    int tried = Math.min(MOST_TRIED, relays.size());
    return IntStream.range(0, Math.min(RELAYS_A_SEARCH, tried))
        .map(i -> first + Math.floorMod(search * RELAYS_A_SEARCH + i, tried))
        .mapToObj(index -> relays.get(index % relays.size()))
        .toList();
  }

  private static long place(Address address) {
    return HashSlots.mix(HashSlots.mix(address.hashCode()));
  }
}
