package io.tallow.check.promises.load;

import static io.tallow.check.promises.load.LedgerFormat.DEVICES;

import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Ledger.Unanswered;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * A client that overwrites what it reads of writes whose replies are overdue. Such a write would
 * undo the correction if it were stored a second time.
 */
final class Corrections {
  private static final long OVERDUE = RunClock.SECOND / 4;
  private static final int WRITES_IN_A_TURN = 20;

  private final Ledger ledger;
  private final List<String> tables;

  Corrections(Ledger ledger, List<String> tables) {
    this.tables = tables;
    this.ledger = ledger;
  }

  void correctOverdueWrites(int gateway) throws IOException {
    for (Unanswered write :
        ledger.takeUnanswered(RunClock.now() - OVERDUE, gateway, WRITES_IN_A_TURN)) {
      for (String table : write.farmsByTable().keySet()) {
        if (tables.contains(table) && !correct(gateway, write, table)) {
          return;
        }
      }
    }
  }

  /** Gives false if the table does not serve through this gateway either. */
  private boolean correct(int gateway, Unanswered write, String table) throws IOException {
    List<Integer> rows = write.rows();
    int tick = rows.getFirst() / DEVICES * DEVICES;
    Read read = ledger.read(gateway, false, table, Read.ALL_FARMS, tick, tick + DEVICES, false);
    List<Integer> showing =
        read.rowsByFarm().entrySet().stream()
            .filter(
                farm -> farm.getValue().stream().anyMatch(row -> row.writes().contains(write.id())))
            .map(Map.Entry::getKey)
            .toList();
    if (!showing.isEmpty()) {
      ledger.write(gateway, false, Map.of(table, showing), rows, Ledger.ALL_FIELDS);
    }
    return read.call().succeeded();
  }
}
