package io.tallow.wire.layout;

import io.tallow.model.Column;
import io.tallow.model.SharedColumns;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.StorageRequest.ApplyRegions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Leaves the repeats out of orders, whose regions name the same few disk nodes and like columns.
 *
 * <p>No plain record or list starts with a negative number. So in a compact message, -1 comes
 * before a value that the reader keeps, and -2 - N stands for the Nth value that it has kept of
 * that type. No hint may hold such a value, since a reader that skips it would miscount.
 */
final class CompactLayouts {
  private static final int KEEP = -1;
  private static final int FIRST_KEPT = -2;

  /** What a compact message holds so far. */
  static final class Written {
    private final Map<NodeIdentity, Kept> nodes = new HashMap<>();
    private final LikeColumns columns = new LikeColumns();
  }

  private record Kept(int number, NodeIdentity node) {}

  private CompactLayouts() {}

  /** Makes the rest of a message compact, if the orders say that their receiver can read that. */
  static final class Orders extends Layout {
    private final Layout record = RecordCodec.layoutOf(ApplyRegions.class);

    @Override
    public void write(Sink out, Object value) {
      if (((ApplyRegions) value).compact() && out.written == null) {
        out.written = new Written();
      }
      record.write(out, value);
    }

    @Override
    public Object read(Source in) {
      return record.read(in);
    }
  }

  static final class Nodes extends Layout {
    private final Layout record = RecordCodec.layoutOf(NodeIdentity.class);

    @Override
    public void write(Sink out, Object value) {
      Written written = out.written;
      if (written != null) {
        var node = (NodeIdentity) value;
        Kept kept = written.nodes.get(node);
        if (kept == null) {
          written.nodes.put(node, new Kept(written.nodes.size(), node));
          out.number(KEEP);
        } else if (Objects.equals(kept.node.rack(), node.rack())) {
          out.number(FIRST_KEPT - kept.number);
          return;
        }
      }
      record.write(out, value);
    }

    @Override
    public Object read(Source in) {
      if (!in.isAtNegative()) {
        return record.read(in);
      }
      long mark = in.number();
      if (mark != KEEP) {
        return in.nodes().get(Math.toIntExact(FIRST_KEPT - mark));
      }
      var node = (NodeIdentity) record.read(in);
      in.nodes().add(node);
      return node;
    }
  }

  /** A kept list is followed by how much of its start and end stays, and the columns between. */
  static final class Columns extends Layout {
    private final Layout list = ValueLayouts.listOf(Layout.of(Column.class));

    @Override
    @SuppressWarnings("unchecked")
    public void write(Sink out, Object value) {
      var columns = (List<Column>) value;
      Written written = out.written;
      if (written != null && !columns.isEmpty()) {
        LikeColumns.Match match = written.columns.add(columns);
        if (match == null) {
          out.number(KEEP);
        } else {
          out.number(FIRST_KEPT - match.list());
          out.number(match.keptFirst());
          out.number(match.keptLast());
          columns = LikeColumns.between(columns, match);
        }
      }
      list.write(out, columns);
    }

    @Override
    public Object read(Source in) {
      if (!in.isAtNegative()) {
        return plain(in);
      }
      long mark = in.number();
      if (mark == KEEP) {
        List<Column> columns = SharedColumns.of(plain(in));
        in.columns().add(columns);
        return columns;
      }
      List<Column> earlier = in.columns().get(Math.toIntExact(FIRST_KEPT - mark));
      int keptFirst = Math.toIntExact(in.number());
      int keptLast = Math.toIntExact(in.number());
      return SharedColumns.spliced(earlier, keptFirst, plain(in), keptLast);
    }

    @SuppressWarnings("unchecked")
    private List<Column> plain(Source in) {
      return (List<Column>) list.read(in);
    }
  }
}
