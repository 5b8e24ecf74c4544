package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.verdict.Histories.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Request.Change;
import io.tallow.check.promises.history.Request.ShapeRead;
import io.tallow.check.promises.history.Request.ShapeRow;
import io.tallow.check.promises.history.Request.ShapeWrite;
import io.tallow.check.promises.history.Shape;
import io.tallow.check.promises.history.Shape.Column;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AtomicSchemaTest {
  private static final List<Integer> FARMS = List.of(0, 1);
  private static final Column A = new Column("a", 1);
  private static final Column B = new Column("b", 2);
  private static final Change CREATE = change(0, 5, 1, A, B);
  private static final ShapeWrite WRITE = write(10, 20, 204, "a", "b");
  private static final Change SWAP = change(100, 200, 1, new Column("c", 3), new Column("d", 4));
  private static final Change TRUNCATE = change(100, 200, 2, A, B);

  @Test
  void duringAChangeEitherSchemaMayBeSeen() {
    assertThat(check(SWAP, read(110, "a,b", "a,b", "a,b"), read(130, "c,d", "", ""))).isEmpty();
  }

  @Test
  void halfAChangeMustNotBeSeen() {
    assertBroken("the columns are", SWAP, read(110, "b,c", "b", "b"));
  }

  @Test
  void theOldSchemaMustNotReturnOnceTheNewWasSeenOrAcknowledged() {
    assertBroken("the columns are", SWAP, read(110, "c,d", "", ""), read(130, "a,b", "a,b", "a,b"));
    assertBroken("the columns are", SWAP, read(210, "a,b", "a,b", "a,b"));
  }

  @Test
  void aTruncateEmptiesAllRegionsOrNone() {
    assertThat(check(TRUNCATE, read(110, "a,b", "a,b", "a,b"), read(130, "a,b"))).isEmpty();
    assertBroken("cannot be missing", TRUNCATE, read(110, "a,b", "a,b"));
    assertBroken("cannot hold", TRUNCATE, read(210, "a,b", "a,b", "a,b"));
  }

  @Test
  void aColumnAddedAgainStartsEmpty() {
    Change drop = change(100, 110, 1, A);
    Change add = change(120, 130, 1, A, new Column("b", 3));
    assertThat(check(drop, add, read(140, "a,b", "a", "a"))).isEmpty();
    assertBroken("cannot hold", drop, add, read(140, "a,b", "a,b", "a,b"));
  }

  @Test
  void aRenamedColumnKeepsItsValues() {
    Change rename = change(100, 110, 1, A, new Column("z", B.identity()));
    assertThat(check(rename, read(140, "a,z", "a,z", "a,z"))).isEmpty();
    assertBroken("cannot hold", rename, read(140, "a,z", "a", "a"));
  }

  @Test
  void aRefusedChangeLeavesNoTrace() {
    var refused = new Change(call(100, 110, 400), 0, "ALTER", 1, false, CREATE.after());
    assertThat(check(refused, read(140, "a,b", "a,b", "a,b"))).isEmpty();
    assertBroken("the columns are", refused, read(140, "a,b,half", "a,b", "a,b"));
  }

  @Test
  void aCancelledChangeMustNeverHaveBeenSeen() {
    var cancelled =
        new Change(
            new Call(100, 200, 0, 400, false, "cancelled"), 0, "ALTER", 1, true, SWAP.after());
    assertThat(check(cancelled, read(110, "a,b", "a,b", "a,b"))).isEmpty();
    assertBroken("the columns are", cancelled, read(110, "c,d", "", ""));
  }

  @Test
  void writesFollowAnAcknowledgedChangeAtOnce() {
    assertBroken("was acknowledged", SWAP, write(210, 220, 204, "a"));
    assertBroken("was refused", SWAP, write(210, 220, 400, "c"));
    assertThat(check(SWAP, write(150, 160, 400, "c"))).isEmpty();
  }

  @Test
  void aRetriedChangeGivesItsFirstOutcome() {
    assertBroken("ran twice", new Change(call(100, 200, 409), 0, "ALTER", 2, true, SWAP.after()));
    assertBroken(
        "never reached", new Change(call(100, 200, 503), 0, "ALTER", 9, true, SWAP.after()));
  }

  @Test
  void anExistingTableMustBeFound() {
    assertBroken(
        "the table exists",
        new ShapeRead(call(30, 40, 404), 0, "t", FARMS, 0, List.of(), List.of()));
  }

  private static Change change(long start, long end, int incarnation, Column... columns) {
    return new Change(
        call(start, end, 200), 0, "ALTER", 1, true, new Shape("t", incarnation, List.of(columns)));
  }

  private static ShapeWrite write(int start, long end, int status, String... columns) {
    return new ShapeWrite(call(start, end, status), 0, "t", start, FARMS, List.of(columns));
  }

  /** An answer with the first write's row for each farm that is given, by its filled columns. */
  private static ShapeRead read(long start, String columns, String... filledByFarm) {
    List<ShapeRow> rows =
        FARMS.stream()
            .limit(filledByFarm.length)
            .map(
                farm -> new ShapeRow(farm, WRITE.sequence(), Set.copyOf(names(filledByFarm[farm]))))
            .toList();
    return new ShapeRead(call(start, start + 10, 200), 0, "t", FARMS, 0, names(columns), rows);
  }

  private static List<String> names(String list) {
    return list.isEmpty() ? List.of() : List.of(list.split(",", -1));
  }

  private static void assertBroken(String summary, Event... events) {
    assertThat(check(events))
        .singleElement()
        .extracting(Violation::summary)
        .asString()
        .contains(summary);
  }

  private static List<Violation> check(Event... events) {
    return AtomicSchema.check(Histories.of(CREATE, WRITE).with(List.of(events)));
  }
}
