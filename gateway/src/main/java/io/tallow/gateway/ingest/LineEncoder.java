package io.tallow.gateway.ingest;

import io.tallow.gateway.lineprotocol.BadLine;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Line;
import io.tallow.gateway.lineprotocol.LineParser;
import io.tallow.gateway.lineprotocol.LineShape;
import io.tallow.gateway.lineprotocol.Name;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.Cells;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.batch.RowBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns parsed lines into rows. It looks columns up only when a table's lines change shape. */
public final class LineEncoder implements LineParser.Sink {
  /** The columns of one table's latest line, by slot. */
  private static final class Binding {
    final TablePlan table;
    Column[] columns = new Column[0];

    /** A tag's column id, and a field's code. */
    int[] ids = new int[0];

    final List<ColumnDefinition> missing = new ArrayList<>();

    /** Whether every field has its column's type, so that none needs converting. */
    boolean fitsAsSent;

    /** What the parser expects, until the first line has borne that out or not. */
    UsualLines.@Nullable Usual usual;

    /**
     * Whether {@link #columns} and {@link #ids} are a remembered line's, and must not be changed.
     */
    boolean isShared;

    boolean hasHadLine;

    Binding(TablePlan table) {
      this.table = table;
    }
  }

  /** What looking a name up in a table gave. Sparse lines change shape all the time. */
  private record Found(Binding table, ColumnRole role, ColumnType type, Column column) {}

  private final WritePlan plan;
  private final AwaitedSeries awaited;
  private final RowBuilder row;
  private @Nullable Binding[] bindings = new Binding[16];

  private @Nullable Found[] foundByName = new Found[64];
  private @Nullable String refusingTable;
  private boolean rowHasLastTags;

  private LineEncoder(WritePlan plan) {
    this.plan = plan;
    row = plan.newRow();
    awaited = new AwaitedSeries(plan);
  }

  public static RowSource of(Body body, Precision precision) {
    // PostgreSQL clients hold microseconds, and must be able to send a default time back.
    return plan ->
        LineParser.parse(
            body,
            precision,
            Precision.MICROSECONDS.truncate(plan.nowNanos()),
            new LineEncoder(plan));
  }

  @Override
  public @Nullable LineShape expect(Name table, int tableNumber) {
    UsualLines lines = plan.usualLines();
    TableSchema schema = plan.schemaOf(table.text());
    UsualLines.Usual usual = lines == null || schema == null ? null : lines.of(schema);
    if (usual == null) {
      return null;
    }
    bindingOf(table, tableNumber).usual = usual;
    return usual.shape();
  }

  @Override
  public void charge(long bytes) {
    plan.holdWhileEncoding(bytes);
  }

  @Override
  public void refuse(int lineNumber, String cause) {
    plan.refusals().add("line", lineNumber, cause, refusingTable);
    refusingTable = null;
  }

  @Override
  public void accept(Line line) {
    int repeatedTags = rowHasLastTags ? line.repeatedTags() : 0;
    rowHasLastTags = false;
    Binding binding = bindingOf(line.table(), line.tableNumber());
    if (binding.table.isSettled()) {
      return;
    }
    try {
      encode(line, binding, repeatedTags);
    } catch (BadLine bad) {
      refusingTable = line.table().text();
      throw bad;
    }
  }

  private void encode(Line line, Binding binding, int repeatedTags) {
    boolean admitted = binding.table.admits(line.time());
    if (!binding.hasHadLine) {
      bindFirst(line, binding);
    } else if (line.isReshaped()) {
      bind(line, binding);
    }
    if (!binding.missing.isEmpty()) {
      ask(line, binding);
    }
    if (!binding.missing.isEmpty() || !admitted) {
      countTags(line, binding.table.census());
      return;
    }
    int[] ids = binding.ids;
    for (int slot = row.clearAllBut(ids, repeatedTags); slot < line.tagCount(); slot++) {
      row.tag(ids[slot], line.textBytes(slot), line.textOffset(slot), line.textLength(slot));
    }
    if (binding.fitsAsSent && line.hasOnlyCells()) {
      row.plainFields(ids, line.cells(), line.tagCount(), line.count());
    } else {
      for (int slot = line.tagCount(); slot < line.count(); slot++) {
        addField(line, slot, binding);
      }
    }
    awaited.leaveRoom(binding.table, row);
    binding.table.append(row, line.time());
    rowHasLastTags = true;
  }

  /** Asks for the columns that a line lacks, unless it would be refused once they are there. */
  private void ask(Line line, Binding binding) {
    for (int slot = line.tagCount(); slot < line.count(); slot++) {
      ColumnType type = line.type(slot);
      String name = line.name(slot).text();
      Column column = find(binding, line.name(slot), ColumnRole.FIELD, type);
      ColumnType held = column != null ? column.type() : binding.table.wantedType(name);
      if (held != null
          && held != type
          && Conversions.accepts(held, type)
          && !Conversions.isExact(held, type, line.bits(slot))) {
        throw inexact(binding, name, held);
      }
    }
    if (!binding.table.mayWant(binding.missing, () -> knownPartOf(line, binding), line.time())) {
      return;
    }
    row.clear();
    long hash = 0;
    boolean hasTags = binding.missing.getFirst().role() != ColumnRole.TAG;
    for (int slot = 0; slot < line.tagCount(); slot++) {
      hash += AwaitedSeries.hashOf(line.name(slot).text(), hashOfValue(line, slot));
      if (hasTags) {
        row.tag(
            binding.ids[slot], line.textBytes(slot), line.textOffset(slot), line.textLength(slot));
      }
    }
    awaited.admit(
        binding.table,
        hasTags ? row : null,
        hash,
        () -> {
          if (line.isReshaped()) {
            binding.table.want(binding.missing);
          }
        });
  }

  private RowBuilder knownPartOf(Line line, Binding binding) {
    row.clear();
    for (int slot = 0; slot < line.count(); slot++) {
      ColumnRole role = slot < line.tagCount() ? ColumnRole.TAG : ColumnRole.FIELD;
      if (find(binding, line.name(slot), role, line.type(slot)) == null) {
        continue;
      }
      if (role == ColumnRole.TAG) {
        row.tag(
            binding.ids[slot], line.textBytes(slot), line.textOffset(slot), line.textLength(slot));
      } else {
        addField(line, slot, binding);
      }
    }
    return row;
  }

  private static BadLine inexact(Binding binding, String field, ColumnType held) {
    return binding.table.refuse(
        "field '" + field + "': the integer does not convert exactly to " + TablePlan.spell(held));
  }

  private static int hashOfValue(Line line, int slot) {
    return ByteBuffer.wrap(line.textBytes(slot), line.textOffset(slot), line.textLength(slot))
        .hashCode();
  }

  private static void countTags(Line line, @Nullable TagCensus census) {
    for (int slot = 0; census != null && slot < line.tagCount(); slot++) {
      census.add(line.name(slot).text(), hashOfValue(line, slot));
    }
  }

  private void addField(Line line, int slot, Binding binding) {
    Column column = binding.columns[slot];
    ColumnType type = line.type(slot);
    if (line.cells()[slot] != Cells.NONE && type == column.type()) {
      row.plainField(binding.ids[slot], line.cells()[slot]);
    } else if (type == ColumnType.DOUBLE) {
      row.doubleField(column.id(), line.real(slot));
    } else if (type == ColumnType.TEXT) {
      row.textField(
          column.id(), line.textBytes(slot), line.textOffset(slot), line.textLength(slot));
    } else if (type == column.type()) {
      row.integerField(column.id(), line.bits(slot));
    } else if (!Conversions.add(row, column, type, line.bits(slot))) {
      throw inexact(binding, column.name(), column.type());
    }
  }

  private Binding bindingOf(Name table, int number) {
    if (number >= bindings.length) {
      bindings = Arrays.copyOf(bindings, 2 * number);
    }
    Binding binding = bindings[number];
    if (binding == null) {
      binding = new Binding(plan.table(table.text()));
      bindings[number] = binding;
    }
    return binding;
  }

  private @Nullable Column find(Binding binding, Name name, ColumnRole role, ColumnType type) {
    int number = name.number();
    if (number < 0) {
      return binding.table.find(name.text(), role, type);
    }
    if (number >= foundByName.length) {
      foundByName = Arrays.copyOf(foundByName, 2 * number);
    }
    Found found = foundByName[number];
    if (found != null
        && found.table().equals(binding)
        && found.role() == role
        && found.type() == type) {
      return found.column();
    }
    Column column = binding.table.find(name.text(), role, type);
    foundByName[number] = column == null ? null : new Found(binding, role, type, column);
    return column;
  }

  private static FieldKind kindOf(ColumnType type) {
    return type == ColumnType.DOUBLE
        ? FieldKind.DOUBLE
        : type == ColumnType.TEXT ? FieldKind.TEXT : FieldKind.INTEGER;
  }

  private void bindFirst(Line line, Binding binding) {
    binding.hasHadLine = true;
    UsualLines.Usual usual = binding.usual;
    if (usual != null && !line.isReshaped()) {
      binding.columns = usual.columns();
      binding.ids = usual.ids();
      binding.fitsAsSent = usual.fitsAsSent();
      binding.isShared = true;
      binding.table.useAll(usual.used());
      return;
    }
    bind(line, binding);
    UsualLines lines = plan.usualLines();
    TableSchema schema = binding.table.schema();
    if (lines != null && schema != null && binding.missing.isEmpty()) {
      lines.remember(schema, line, binding.columns, binding.ids, binding.fitsAsSent);
    }
  }

  private void bind(Line line, Binding binding) {
    if (binding.isShared || binding.ids.length < line.count()) {
      binding.isShared = false;
      binding.ids = new int[line.count()];
      binding.columns = new Column[line.count()];
    }
    binding.missing.clear();
    binding.fitsAsSent = true;
    for (int slot = 0; slot < line.count(); slot++) {
      Name name = line.name(slot);
      ColumnRole role = slot < line.tagCount() ? ColumnRole.TAG : ColumnRole.FIELD;
      Column column = find(binding, name, role, line.type(slot));
      if (column == null) {
        binding.missing.add(new ColumnDefinition(name.text(), line.type(slot), role));
      } else {
        binding.columns[slot] = column;
        binding.ids[slot] =
            role == ColumnRole.TAG ? column.id() : kindOf(column.type()).field(column.id());
        binding.fitsAsSent &= line.type(slot) == column.type() || role == ColumnRole.TAG;
      }
    }
  }
}
