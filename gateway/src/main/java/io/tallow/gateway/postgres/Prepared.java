package io.tallow.gateway.postgres;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.pgcatalog.PgType;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement, and what the client has been told about it. It is bound afresh at each run.
 */
final class Prepared {
  /** The result's columns are no longer those that the client knows. */
  static final class ResultChanged extends RuntimeException {
    private static final long serialVersionUID = 1;

    ResultChanged() {
      super(null, null, false, false);
    }
  }

  private final Statement statement;
  private final String text;
  private List<Integer> declaredTypes;
  private final int length;
  private List<Integer> agreedTypes;
  private @Nullable List<ResultColumn> shownColumns;

  /** A declared type of 0 leaves the choice to the server. */
  Prepared(Statement statement, String text, List<Integer> declaredTypes, int length) {
    this.text = text;
    this.statement = statement;
    this.declaredTypes = declaredTypes;
    this.agreedTypes = declaredTypes;
    this.length = length;
  }

  Statement statement() {
    return statement;
  }

  /** What the client sent, which may hold other statements too. */
  String text() {
    return text;
  }

  int length() {
    return length;
  }

  long keptBytes() {
    int shown = shownColumns == null ? 0 : shownColumns.size();
    return KeptMemory.ofStatement(length) + KeptMemory.ofColumns(shown + agreedTypes.size());
  }

  boolean returnsRows() {
    return switch (statement) {
      case Query _,
          Statement.LockingQuery _,
          Statement.Explain _,
          Statement.Show _,
          SessionCommand.ShowSetting _ ->
          true;
      case SessionCommand.Fetch fetch -> !fetch.move();
      case Modification change -> !change.returning().isEmpty();
      case Statement.Insert _,
          Statement.InsertQuery _,
          Statement.CopyIn _,
          Statement.CopyOut _,
          Statement.Upkeep _,
          Definition _,
          SessionCommand _ ->
          false;
    };
  }

  List<Argument> declaredArguments() {
    return IntStream.range(0, declaredTypes.size())
        .mapToObj(i -> argument(i, null, false))
        .toList();
  }

  Argument argument(int index, byte @Nullable [] value, boolean binary) {
    String text =
        value == null
            ? null
            : binary
                ? BinaryArguments.toText(at(agreedTypes, index), value)
                : Message.decodeText(value);
    PgType declared = PgType.withOid(at(declaredTypes, index));
    if (declared == null) {
      return new Argument(null, text);
    }
    boolean isArray = declared.arrayOid == at(declaredTypes, index);
    return new Argument(isArray ? declared.valueType.array() : declared.valueType, text);
  }

  int parameterCount(Description description) {
    int count = declaredTypes.size();
    for (int index : description.parameters().keySet()) {
      count = Math.max(count, index + 1);
    }
    return count;
  }

  /** Notes what the client is about to be told, and returns the type of every parameter. */
  List<Integer> adopt(Description description) {
    int count = parameterCount(description);
    List<Integer> types = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int declared = at(declaredTypes, i);
      types.add(PgType.withOid(declared) == null ? impliedType(description, i) : declared);
    }
    agreedTypes = types;
    shown(description.columns());
    return types;
  }

  /** Takes the types that a description has settled as if the client had declared them. */
  void settle(Description description) {
    declaredTypes =
        IntStream.range(0, parameterCount(description))
            .mapToObj(i ->
                description.settled().contains(i)
                    ? impliedType(description, i)
                    : at(declaredTypes, i))
            .toList();
    agreedTypes = declaredTypes;
  }

  private static int impliedType(Description description, int index) {
    PgType implied = PgType.of(description.parameters().getOrDefault(index, ValueType.TEXT));
    return description.arrays().contains(index) ? implied.arrayOid : implied.oid;
  }

  void shown(List<ResultColumn> columns) {
    shownColumns = columns;
  }

  /** Drivers describe a statement once, and decode all its later results by that. */
  void checkUnchanged(List<ResultColumn> columns) {
    if (shownColumns != null && !shownColumns.equals(columns)) {
      throw new ResultChanged();
    }
  }

  private static int at(List<Integer> types, int index) {
    return index < types.size() ? types.get(index) : 0;
  }
}
