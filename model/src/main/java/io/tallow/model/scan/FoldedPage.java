package io.tallow.model.scan;

import io.tallow.model.expression.Runs;
import io.tallow.model.expression.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page in which a text that repeats from row to row, as a series' tags do, travels only once.
 * Messages are encoded and decoded on the nodes' loops, so a copy for each row would hold up both
 * nodes, and would take memory that {@link Vector#weight} does not count.
 *
 * @param page has one value for each run in the columns that are folded
 * @param runs for each column, its {@link Runs#starts}. They are empty if it is not folded.
 */
public record FoldedPage(ScanResult.Page page, List<int[]> runs) {
  private static final int[] NOT_FOLDED = {};

  /** Returns null if the answer has no column that would gain. */
  public static @Nullable FoldedPage of(ScanResult result) {
    if (!(result instanceof ScanResult.Page whole)) {
      return null;
    }
    List<Vector> columns = new ArrayList<>(whole.columns().size());
    List<int[]> starts = new ArrayList<>(whole.columns().size());
    boolean gains = false;
    for (Vector column : whole.columns()) {
      Runs runs =
          column instanceof Vector.Texts
              ? Runs.inColumns(new Vector[] {column}, whole.size())
              : null;
      columns.add(runs == null ? column : column.take(runs.firstRows()));
      starts.add(runs == null ? NOT_FOLDED : runs.starts());
      gains |= runs != null;
    }
    return gains ? new FoldedPage(withColumns(whole, columns), starts) : null;
  }

  public ScanResult.Page unfold() {
    List<Vector> columns = new ArrayList<>(page.columns());
    for (int i = 0; i < columns.size(); i++) {
      if (runs.get(i).length > 0) {
        columns.set(i, new Runs(runs.get(i)).spread(columns.get(i)));
      }
    }
    return withColumns(page, columns);
  }

  /** The weight of the unfolded page. */
  public long weight() {
    long weight = page.weight();
    for (Vector column : page.columns()) {
      weight += page.size() - column.size();
    }
    return weight;
  }

  private static ScanResult.Page withColumns(ScanResult.Page page, List<Vector> columns) {
    return new ScanResult.Page(columns, page.size(), page.unfinished(), page.statistics());
  }
}
