package io.tallow.sql.template;

import io.tallow.model.ColumnUse;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.QueryBinder;
import io.tallow.sql.bind.Relation;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.QueryText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a template for each recent shape of query. A shape is a text without its literals.
 *
 * <p>A dashboard repeats a few shapes with other times and devices. Such a statement is not parsed,
 * and only its conditions are bound. A query of one table keeps its plan too. One with joins is
 * planned again, since its plan follows the rows that it reads first. Tables and rights are looked
 * up every time. Safe for many threads.
 */
public final class Templates {
  /** A statement that no template suits is parsed on its session's thread. */
  private static final int LONGEST_TEXT = 32 << 10;

  private static final long CAPACITY_BYTES = 16 << 20;
  private static final int MOST_OF_A_SHAPE = 16;

  private final SqlLimits limits;
  private final Parser parser;

  /** The least recently used shape comes first, and within a shape the newest template. */
  private final SequencedMap<String, List<Template>> byShape = new LinkedHashMap<>(16, 0.75f, true);

  private long bytes;

  public Templates(SqlLimits limits, Parser parser) {
    this.limits = limits;
    this.parser = parser;
  }

  /** Returns null for a text that is too long for a template. */
  public @Nullable QueryText cut(String sql) {
    return sql.length() > Math.min(LONGEST_TEXT, limits.statementLength())
        ? null
        : new QueryText(sql);
  }

  /** Whether the text is sure to be one query, which then need not be parsed. */
  public boolean knows(QueryText text) {
    for (Template template : of(text)) {
      if (template.reads(text)) {
        return true;
      }
    }
    return false;
  }

  public Planned plan(Context context, Tables tables, Query query) {
    Query.Written written = query.written();
    // A description needs the types of all parameters. A block's drafts are no versions yet.
    // A look at the past has other conditions than its text says.
    boolean isAlone =
        context.traits().describing() || !tables.areAllStored() || context.session().looksBack();
    if (written != null && !isAlone) {
      for (Template template : of(written.text())) {
        Planned planned = template.plan(context, tables, written.text());
        if (planned != null) {
          return planned;
        }
        tables.startBinding();
      }
    }
    Query parsed =
        written != null && written.literals() == null
            ? (Query) parser.parse(written.text()).getFirst()
            : query;
    if (written == null || isAlone) {
      ColumnIds ids = new ColumnIds();
      Relation result = QueryBinder.bind(context, tables, ids, parsed);
      return plan(context, result, ids, tables.areAllStored() ? NamesUsed.in(parsed) : null);
    }
    Template template = new Template(limits, context, tables, parsed);
    if (template.isReusable()) {
      keep(written.text().shape(), template);
    }
    return template.first(context);
  }

  /** Plans without a template. */
  public Planned plan(Context context, Relation result, ColumnIds ids, @Nullable ColumnUse use) {
    Staging staging = new Staging(limits, context.sendsNewSteps(), ids);
    Projection query = result.projection();
    Plan plan = context.traits().describing() ? staging.outline(query) : staging.start(query);
    return new Planned(plan, result.resultColumns(), use);
  }

  private synchronized List<Template> of(QueryText text) {
    return byShape.getOrDefault(text.shape(), List.of());
  }

  private synchronized void keep(String shape, Template template) {
    if (template.bytes() > CAPACITY_BYTES / 16) {
      return;
    }
    List<Template> templates = new ArrayList<>(byShape.getOrDefault(shape, List.of()));
    templates.addFirst(template);
    bytes +=
        template.bytes()
            - (templates.size() > MOST_OF_A_SHAPE ? templates.removeLast().bytes() : 0);
    byShape.put(shape, templates);
    while (bytes > CAPACITY_BYTES) {
      byShape.pollFirstEntry().getValue().forEach(old -> bytes -= old.bytes());
    }
  }
}
