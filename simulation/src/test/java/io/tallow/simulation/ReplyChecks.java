package io.tallow.simulation;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Links;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks what nodes answer each other. */
final class ReplyChecks implements Links.Observer {
  private static final Logger logger = LoggerFactory.getLogger(ReplyChecks.class);

  private final Invariant.Violations violations;
  private final Map<List<Long>, Long> confirmedIndexes = new HashMap<>();

  ReplyChecks(Invariant.Violations violations) {
    this.violations = violations;
  }

  @Override
  public void answered(Address node, Request<?> request, Object reply, Throwable failure) {
    logger.debug("{} answers {} with {}", node, request, failure == null ? reply : failure);
    long lease =
        switch (request) {
          case StorageRequest.ApplyRegions command -> command.lease();
          case StorageRequest.ApplyTables command -> command.lease();
          default -> 0;
        };
    if (lease != 0 && reply instanceof StorageRequest.Applied applied) {
      for (StorageRequest.RegionStatus status : applied.regions()) {
        long newest =
            confirmedIndexes.merge(List.of(lease, status.regionId()), status.index(), Math::max);
        violations.check(
            Invariant.NEWEST_COMMAND_WINS,
            status.index() == newest,
            () -> node + " went back to " + status);
      }
    }
    if (request instanceof PeerRequest.Relay relay
        && reply instanceof PeerRequest.Relayed relayed) {
      violations.check(
          Invariant.COORDINATORS_CARRY_NO_ROWS,
          !relayed.isVoter()
              || relay.request() instanceof PeerRequest.Ping
              || relay.request() instanceof Probe,
          () -> node + " relayed " + relay.request());
    }
    if (failure != null && !(TallowException.unwrap(failure) instanceof IOException)) {
      TallowException error = TallowException.of(failure);
      violations.check(
          Invariant.NO_INTERNAL_ERRORS,
          error.code() != ErrorCode.INTERNAL,
          () ->
              node
                  + " answered "
                  + request
                  + " with "
                  + error.getMessage()
                  + " "
                  + Arrays.toString(TallowException.unwrap(failure).getStackTrace()));
    }
  }
}
