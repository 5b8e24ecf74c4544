package io.tallow.wire.deputy;

import io.tallow.wire.DeputyRequest.NodeLoad;
import io.tallow.wire.DeputyRequest.Survey;
import io.tallow.wire.DeputyRequest.Surveyed;
import io.tallow.wire.RegionRequest.ReportLoad;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks a cell's storage nodes for their regions' load, for the leader's balancer. */
record Surveyor(Network network) {
  /** The leader times all readings by their arrival, so one late node must not delay them much. */
  private static final Duration LIMIT = Duration.ofMillis(250);

  CompletableFuture<Surveyed> survey(Survey survey) {
    List<NodeLoad> loads = new ArrayList<>();
    var calls = new CompletableFuture<?>[survey.nodes().size()];
    for (int i = 0; i < calls.length; i++) {
      int node = i;
      calls[i] =
          network
              .call(survey.nodes().get(i), new ReportLoad(), LIMIT)
              .thenAccept(load -> loads.add(new NodeLoad(node, load)));
    }
    return CompletableFuture.allOf(calls).handle((_, _) -> new Surveyed(loads));
  }
}
