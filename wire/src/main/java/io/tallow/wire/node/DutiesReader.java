package io.tallow.wire.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskDuties.LogDuty;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.RegionDuties;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a disk node its whole duties. It keeps the last ones and names their {@linkplain
 * DiskDuties#edition edition}, so that in calm the leader is sent, and sends, next to nothing.
 */
public final class DutiesReader {
  private final String disk;
  private final Function<FetchDuties, CompletableFuture<DiskDuties>> leader;
  private DiskDuties ofLogs = new DiskDuties(false, List.of(), List.of());
  private DiskDuties ofRegions = ofLogs;

  public DutiesReader(String disk, Function<FetchDuties, CompletableFuture<DiskDuties>> leader) {
    this.disk = disk;
    this.leader = leader;
  }

  /** The duties for logs, given those that the node has some of. */
  public CompletableFuture<DiskDuties> logs(List<Long> held, @Nullable CatalogStamp stamp) {
    DiskDuties last = ofLogs;
    return leader
        .apply(new FetchDuties(disk, held, null, stamp, null, last.edition()))
        .thenApply(reply -> {
          ofLogs = reply.hasEditionOf(last) ? withSegmentsOf(last, reply) : reply;
          return ofLogs;
        });
  }

  private static DiskDuties withSegmentsOf(DiskDuties last, DiskDuties reply) {
    List<LogDuty> logs =
        IntStream.range(0, last.logs().size())
            .mapToObj(i -> reply.logs().get(i).with(last.logs().get(i).segments()))
            .toList();
    return reply.with(logs, reply.regions());
  }

  /** The duties for regions, in the order of their ids, given those that it has a folder for. */
  public CompletableFuture<DiskDuties> regions(List<Long> held, @Nullable CatalogStamp stamp) {
    DiskDuties last = ofRegions;
    if (last.edition() == 0) {
      return compare(held, stamp, last);
    }
    List<RegionDuty> own = last.regions().stream().filter(this::isOwn).toList();
    Set<Long> ownIds = own.stream().map(RegionDuty::regionId).collect(Collectors.toSet());
    // The highest id shows coordinators that have lost changes (S15).
    long highest = held.stream().mapToLong(Long::longValue).max().orElse(0);
    List<Long> others = held.stream().filter(id -> id == highest || !ownIds.contains(id)).toList();
    return leader
        .apply(new FetchDuties(disk, List.of(), others, stamp, null, last.edition()))
        .thenCompose(reply -> {
          if (!reply.hasEditionOf(last)) {
            // This reply is not about all that the node holds, and must not make it delete any.
            return compare(held, stamp, last);
          }
          List<RegionDuty> all = new ArrayList<>(own);
          all.addAll(reply.regions());
          all.sort(Comparator.comparingLong(RegionDuty::regionId));
          return completedFuture(keep(reply, all));
        });
  }

  /** Lists what the node knows, and is sent the placements that differ. */
  private CompletableFuture<DiskDuties> compare(
      List<Long> held, @Nullable CatalogStamp stamp, DiskDuties last) {
    var known = new RegionDuties(last.regions());
    return leader
        .apply(new FetchDuties(disk, List.of(), held, stamp, known.known(), 0))
        .thenApply(reply -> keep(reply, known.after(reply).all()));
  }

  private DiskDuties keep(DiskDuties reply, List<RegionDuty> all) {
    ofRegions = reply.with(List.of(), all);
    return ofRegions;
  }

  private boolean isOwn(RegionDuty duty) {
    return duty.placement().disks().stream().anyMatch(node -> node.name().equals(disk));
  }
}
