package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.model.TallowException;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.TypeName;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The names of types in options and in exported files, which are those of SQL. */
final class ColumnTypes implements ITypeConverter<TypeName> {
  private static final Parser PARSER = new Parser(SqlLimits.DEFAULT);

  @Override
  public TypeName convert(String text) {
    return named(text)
        .orElseThrow(() ->
            new TypeConversionException(
                quote(text) + " is no type of a column, such as double, bigint, numeric or text"));
  }

  /** Empty unless a column can be declared so. */
  static Optional<TypeName> named(String text) {
    try {
      if (text.matches("[\\w ]+(\\([\\d, ]+\\))?")
          && PARSER.parse("CREATE TABLE t (c " + text + ")").getFirst()
              instanceof Definition.CreateTable table
          && table.elements().getFirst() instanceof Definition.NewColumn column) {
        // This refuses what only an expression can have.
        var _ = TableColumn.of("c", column.type());
        return Optional.of(column.type());
      }
      return Optional.empty();
    } catch (TallowException _) {
      return Optional.empty();
    }
  }

  static String nameOf(TableColumn column) {
    return switch (column.type()) {
      case DOUBLE -> "double";
      case UNSIGNED -> "unsigned";
      default -> column.sqlType().toLowerCase(Locale.ROOT);
    };
  }
}
