package io.tallow.wire.peers;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import io.tallow.wire.SnapshotOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a running node of 0.5.0 from one of 0.5.1, in any role and without changing it.
 *
 * <p>Both speak the same versions, and neither says its release. But only 0.5.1 knows the hint that
 * carries a {@link SnapshotOrder}. Given an order with an unknown action, 0.5.1 refuses to read the
 * request, whereas 0.5.0 skips the hint and answers, or says that it is no storage node.
 */
public final class ReleaseQuestion {
  public static final RegionRequest.ReportLoad REQUEST =
      new RegionRequest.ReportLoad(
          false, new SnapshotOrder(0, SnapshotOrder.Action.TELL_RELEASE, List.of(), 0, ""));

  /** What the outcome of the call shows. */
  public enum Answer {
    NONE,
    TOO_OLD,
    RECENT
  }

  private ReleaseQuestion() {}

  /** Whether a node with these versions may be of 0.5.0. */
  public static boolean isNeededFor(VersionRange versions) {
    return versions.newest() == 5;
  }

  /** Whether the asker may be a gateway of 0.5.0 with no catalog yet. Only the leader can judge. */
  public static boolean mayStartTooOldGateway(FetchCatalog fetch) {
    VersionRange versions = fetch.versions();
    return fetch.sinceIndex() == 0
        && fetch.referredAt() == 0
        && versions != null
        && isNeededFor(versions);
  }

  public static Answer answerOf(@Nullable Throwable failure) {
    if (failure == null) {
      return Answer.TOO_OLD;
    }
    if (TallowException.unwrap(failure) instanceof TallowException refusal) {
      return refusal.code() == ErrorCode.NOT_SUPPORTED ? Answer.RECENT : Answer.TOO_OLD;
    }
    return Answer.NONE;
  }

  /** Answers as 0.5.1 does, since this build may have taken the address of the node in question. */
  static void refuseIfAsked(Request<?> request) {
    if (request instanceof RegionRequest.ReportLoad && request.equals(REQUEST)) {
      throw new TallowException(ErrorCode.NOT_SUPPORTED, "this is a release after 0.5.0");
    }
  }
}
