package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.Promise.DURABLE_WRITES;

import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Row;
import io.tallow.check.promises.history.Request.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Promise 1. Sorts writes and answers into cells, one farm at a time, and judges each cell. */
final class DurableWrites {
  private record Farm(String table, int number) {}

  private final Map<Farm, List<Write>> writes = new LinkedHashMap<>();
  private final Map<Farm, List<Read>> reads = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();

  private DurableWrites() {}

  static List<Violation> check(History history) {
    var check = new DurableWrites();
    history.all(Write.class).forEach(check::index);
    history.all(Read.class).stream().filter(read -> read.call().succeeded()).forEach(check::index);
    check.writes.forEach(check::checkFarm);
    return check.violations;
  }

  private void index(Write write) {
    write
        .farmsByTable()
        .forEach((table, farms) -> farms.forEach(farm -> writesTo(table, farm).add(write)));
  }

  private void index(Read read) {
    reads.computeIfAbsent(new Farm(read.table(), read.farm()), _ -> new ArrayList<>()).add(read);
    for (int farm : read.rowsByFarm().keySet()) {
      boolean asked = read.farm() == Read.ALL_FARMS || read.farm() == farm;
      if (!asked || !writes.containsKey(new Farm(read.table(), farm))) {
        violations.add(Violation.of(DURABLE_WRITES, "an answer holds stray farm " + farm, read));
      }
    }
  }

  private List<Write> writesTo(String table, int farm) {
    return writes.computeIfAbsent(new Farm(table, farm), _ -> new ArrayList<>());
  }

  private void checkFarm(Farm farm, List<Write> farmWrites) {
    var rows = new TreeMap<Integer, List<Cell>>();
    for (Write write : farmWrites) {
      for (int row : write.rows()) {
        List<Cell> cells =
            rows.computeIfAbsent(row, _ -> Stream.generate(Cell::new).limit(Row.FIELDS).toList());
        write.fields().forEach(field -> cells.get(field).written(write));
      }
    }
    for (Farm asked : List.of(farm, new Farm(farm.table(), Read.ALL_FARMS))) {
      for (Read read : reads.getOrDefault(asked, List.of())) {
        distribute(farm, read, rows.subMap(read.fromRow(), true, read.toRow(), false));
      }
    }
    rows.forEach((row, cells) -> {
      for (int field = 0; field < Row.FIELDS; field++) {
        cells
            .get(field)
            .firstViolation(name(farm, row) + " field " + field)
            .ifPresent(violations::add);
      }
    });
  }

  private void distribute(Farm farm, Read read, NavigableMap<Integer, List<Cell>> expected) {
    var returned = new HashMap<Integer, Row>();
    for (Row row : read.rowsByFarm().getOrDefault(farm.number(), List.of())) {
      if (returned.put(row.row(), row) != null) {
        violations.add(Violation.of(DURABLE_WRITES, name(farm, row.row()) + " came twice", read));
      } else if (!expected.containsKey(row.row())) {
        String summary = name(farm, row.row()) + " was never written, or not asked for";
        violations.add(Violation.of(DURABLE_WRITES, summary, read));
      }
    }
    expected.forEach((number, cells) -> {
      Row row = returned.get(number);
      for (int field = 0; field < Row.FIELDS; field++) {
        cells.get(field).returned(read, row == null ? Row.NULL : row.writes().get(field));
      }
    });
  }

  private static String name(Farm farm, int row) {
    return farm.table() + " farm " + farm.number() + " row " + row;
  }
}
