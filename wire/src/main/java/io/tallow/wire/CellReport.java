package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;

/**
 * What a deputy has found since its last report. Members are given by their places in the roster.
 * One that is neither withheld, late nor unheard answers on time, much as its last news said.
 *
 * @param id for the next {@link DeputyRequest.WatchCell}, or 0 if this is no report
 * @param unheard members whose first answer is not due yet
 */
@Since(6)
public record CellReport(long id, List<News> news, List<Late> late, List<Integer> unheard) {
  /** The deputy lacks the roster, or has had later orders. */
  public static final CellReport NONE = new CellReport(0, List.of(), List.of(), List.of());

  /**
   * A member's latest answer.
   *
   * @param reply its clock is the member's own, moved on by the time since it was read
   * @param lateMillis the latest that an answer has come since the last news
   */
  public record News(int member, Probe.Reply reply, int lateMillis) {}

  /** A member that has owed an answer for so long, or whose call failed or reached another life. */
  public record Late(int member, int millis) {}
}
