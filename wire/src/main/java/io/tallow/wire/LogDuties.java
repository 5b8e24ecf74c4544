package io.tallow.wire;

import io.tallow.wire.DiskDuties.LogDuty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A disk node's last duties for logs, which it keeps so that it is sent only new segments. */
public record LogDuties(List<LogDuty> all) {
  public static final LogDuties NONE = new LogDuties(List.of());

  /** The {@linkplain LogDuty#edition editions} whose segments need not be sent again. */
  public List<Long> editions() {
    return all.stream().map(LogDuty::edition).filter(edition -> edition != 0).toList();
  }

  /** The whole duties, given the reply to a request that carried {@link #editions}. */
  public LogDuties after(DiskDuties reply) {
    Map<Long, List<Segment>> known = new HashMap<>();
    all.forEach(log -> known.put(log.edition(), log.segments()));
    known.remove(0L);
    return new LogDuties(
        reply.logs().stream()
            .map(log -> log.with(known.getOrDefault(log.edition(), log.segments())))
            .toList());
  }
}
