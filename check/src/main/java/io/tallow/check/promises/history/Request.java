package io.tallow.check.promises.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** Something that a client asked, and what it was told. */
public sealed interface Request extends Event {
  Call call();

  /** What was asked, in a few words. */
  String subject();

  @Override
  default long start() {
    return call().start();
  }

  @Override
  default String describe() {
    return subject() + ": " + call().describe();
  }

  /**
   * Sets the given fields of the given rows to the write's own id, in each farm of each table.
   *
   * @param sweep whether it touches every region, and so measures blind time
   * @param epochs the epoch under which each region acknowledged it
   */
  record Write(
      Call call,
      long id,
      boolean sweep,
      Map<String, List<Integer>> farmsByTable,
      List<Integer> rows,
      List<Integer> fields,
      Map<Long, Long> epochs)
      implements Request {
    @Override
    public String subject() {
      return "write " + id;
    }
  }

  /** Asks for the rows from {@code fromRow} up to, not including, {@code toRow}. */
  record Read(
      Call call,
      boolean sweep,
      String table,
      int farm,
      int fromRow,
      int toRow,
      Map<Integer, List<Row>> rowsByFarm)
      implements Request {
    public static final int ALL_FARMS = -1;

    @Override
    public String subject() {
      String farms = farm == ALL_FARMS ? "all farms" : "farm " + farm;
      return "query of %s, %s, rows %d to %d".formatted(table, farms, fromRow, toRow - 1);
    }
  }

  /** A returned row. Each field holds the id of the write whose value it had. */
  record Row(int row, List<Long> writes) {
    public static final int FIELDS = 3;
    public static final long NULL = 0;
    public static final long GARBLED = -1;
  }

  /** The open regions, according to system.regions. */
  record Owners(Call call, List<Owner> owners) implements Request {
    @Override
    public String subject() {
      return "query of system.regions";
    }
  }

  record Owner(long region, long epoch, String node) {}

  /**
   * A schema change, from its first try to the reply to its last, all under one idempotency key.
   * The changes of one {@code lineage} follow each other.
   *
   * @param valid false if the statement must be refused
   */
  record Change(Call call, int lineage, String statement, int tries, boolean valid, Shape after)
      implements Request {
    /** Whether an operator's cancellation rolled it back. */
    public boolean cancelled() {
      return call.status() == 400 && call.error().contains("cancel");
    }

    /** Whether the outcome is one that this statement may have. */
    public boolean endedProperly() {
      return !call.undecided() && (cancelled() || call.succeeded() == valid);
    }

    @Override
    public String subject() {
      return statement + " (tries: " + tries + ")";
    }
  }

  /** Writes one new row to each farm of a changing table, with its sequence in every column. */
  record ShapeWrite(
      Call call, int lineage, String table, int sequence, List<Integer> farms, List<String> columns)
      implements Request {
    @Override
    public String subject() {
      return "write of row %d to %s %s, farms %s".formatted(sequence, table, columns, farms);
    }
  }

  /** Selects all columns of a changing table, for some farms, from a sequence on. */
  record ShapeRead(
      Call call,
      int lineage,
      String table,
      List<Integer> farms,
      int fromSequence,
      List<String> columns,
      List<ShapeRow> rows)
      implements Request {
    @Override
    public String subject() {
      return "query of %s, farms %s, giving %s".formatted(table, farms, columns);
    }
  }

  /** A returned row, with the columns that were not null. */
  record ShapeRow(int farm, int sequence, Set<String> filled) {}

  /** A flush, move or the like, which must change no answer. */
  record Upkeep(Call call, String subject) implements Request {}
}
