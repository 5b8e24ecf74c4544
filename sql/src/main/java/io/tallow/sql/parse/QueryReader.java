package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.AllValue;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.FromItem;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.TableFunction;
import net.sf.jsqlparser.statement.select.WithItem;
import org.jspecify.annotations.Nullable;

/** Reads JSqlParser's tree of a SELECT. The tree is shared, and is never changed. */
final class QueryReader {
  private final Template template;
  private final ExpressionReader expressions;

  QueryReader(Template template) {
    this.template = template;
    this.expressions = new ExpressionReader(template);
  }

  Query read(Select select) {
    return query(select, Map.of());
  }

  private Query query(Select select, Map<String, Query.Subquery> outerNames) {
    Map<String, Query.Subquery> named = withQueries(select, outerNames);
    List<Query.Order> orderBy =
        present(select.getOrderByElements()).stream().map(expressions::order).toList();
    Syntax offset =
        select.getOffset() == null ? null : expressions.read(select.getOffset().getOffset());
    if (select instanceof ParenthesedSelect wrapper) {
      Query inner = query(wrapper.getSelect(), named);
      Syntax limit = limit(select);
      if (orderBy.isEmpty() && limit == null && offset == null) {
        return inner;
      }
      List<Query.Item> all = List.of(new Query.Item(new Syntax.Star(null), null));
      Query.Source source = new Query.Subquery(inner, null, List.of());
      return new Query(
          false, List.of(), all, source, null, List.of(), null, orderBy, limit, offset);
    }
    if (!(select instanceof PlainSelect plain)) {
      throw Errors.unsupported("VALUES outside INSERT");
    }
    if (!present(plain.getJoins()).isEmpty()) {
      throw Errors.unsupported("JOIN (more than one table in FROM)");
    }
    List<Syntax> distinctOn =
        plain.getDistinct() == null
            ? List.of()
            : present(plain.getDistinct().getOnSelectItems()).stream()
                .map(item -> expressions.read(item.getExpression()))
                .toList();
    return new Query(
        plain.getDistinct() != null && distinctOn.isEmpty(),
        distinctOn,
        plain.getSelectItems().stream().map(this::item).toList(),
        plain.getFromItem() == null ? null : source(plain.getFromItem(), named),
        expressions.readIfPresent(plain.getWhere()),
        plain.getGroupBy() == null
            ? List.of()
            : expressions.readAll(plain.getGroupBy().getGroupByExpressionList()),
        expressions.readIfPresent(plain.getHaving()),
        orderBy,
        limit(select),
        offset);
  }

  private Map<String, Query.Subquery> withQueries(
      Select select, Map<String, Query.Subquery> outer) {
    Map<String, Query.Subquery> named = outer;
    for (WithItem<?> item : present(select.getWithItemsList())) {
      if (!(item.getParenthesedStatement() instanceof ParenthesedSelect body)) {
        throw Errors.unsupported("WITH over anything but SELECT");
      }
      Name name = template.name(item.getAliasName());
      List<Name> columns =
          present(item.getWithItemList()).stream()
              .map(column -> template.name(column.toString()))
              .toList();
      Query.Subquery subquery = new Query.Subquery(query(body, named), name, columns);
      named = new HashMap<>(named);
      named.put(name.text(), subquery);
    }
    return named;
  }

  private @Nullable Syntax limit(Select select) {
    if (select.getFetch() != null) {
      Syntax count = expressions.readIfPresent(select.getFetch().getExpression());
      return count == null ? new Syntax.Numeral("1") : count;
    }
    if (select.getLimit() == null || select.getLimit().getRowCount() instanceof AllValue) {
      return null;
    }
    if (select.getLimit().getOffset() != null) {
      throw Errors.syntax("LIMIT #,# syntax is not supported: use LIMIT and OFFSET");
    }
    return expressions.read(select.getLimit().getRowCount());
  }

  private Query.Item item(SelectItem<?> item) {
    return new Query.Item(expressions.read(item.getExpression()), name(item.getAlias()));
  }

  private Query.Source source(FromItem from, Map<String, Query.Subquery> named) {
    Name alias = name(from.getAlias());
    List<Name> columns =
        from.getAlias() == null
            ? List.of()
            : present(from.getAlias().getAliasColumns()).stream()
                .map(column -> template.name(column.name))
                .toList();
    return switch (from) {
      case ParenthesedSelect select -> new Query.Subquery(query(select, named), alias, columns);
      case Table table when columns.isEmpty() -> {
        TableName name = tableName(table);
        Name visibleAs = alias == null ? name.name() : alias;
        Query.Subquery with = name.qualifier() == null ? named.get(name.name().text()) : null;
        yield with == null
            ? new Query.Table(name, visibleAs)
            : new Query.Subquery(with.query(), visibleAs, with.columnAliases());
      }
      case TableFunction function ->
          throw Errors.unsupported(
              "the table function "
                  + template.name(function.getFunction().getMultipartName().getLast()));
      default -> throw Errors.unsupported("anything but a table or a SELECT in FROM");
    };
  }

  private TableName tableName(Table table) {
    List<Name> parts = new ArrayList<>();
    for (String part : table.getNameParts()) {
      parts.addFirst(template.name(Objects.requireNonNullElse(part, ".")));
    }
    return TableName.of(parts);
  }

  private @Nullable Name name(@Nullable Alias alias) {
    return alias == null ? null : template.name(alias.getName());
  }

  private static <T> List<T> present(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }
}
