package io.tallow.wire;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The visible catalog entries that changed after some index, as they stand at {@code index}. Hidden
 * regions and uncommitted tables never appear.
 *
 * @param complete true when this is the whole catalog, and replaces what the receiver has
 * @param removed the ids of databases, tables, regions, tokens and alerts that are gone; they share
 *     one sequence
 * @param revisions changed tables of which the receiver has the version before
 * @param version the committed cluster version
 * @param page null unless this is only a part of the answer
 * @param mostRowBytes the largest row that every node has room for, or 0 if that is not known
 * @param gateways those on record, in a complete answer
 * @param packed further tables and routes
 * @param referral in place of any answer: a follower to ask for it, as of {@code index} or later
 * @param evaluators the gateways that share the alerts, or null if they are as before
 */
public record CatalogDelta(
    long index,
    boolean complete,
    List<Database> databases,
    List<TableSchema> tables,
    List<Route> routes,
    List<Token> tokens,
    List<Long> removed,
    List<TableRevision> revisions,
    @Since(value = 3, hint = true) int version,
    @Since(value = 3, hint = true) @Nullable Page page,
    @Since(value = 4, hint = true) long mostRowBytes,
    @Since(value = 4, hint = true) @Nullable List<Address> gateways,
    @Since(5) @Nullable PackedEntries packed,
    @Since(5) @Nullable Address referral,
    @Since(value = 6, hint = true) List<Alert> alerts,
    @Since(value = 6, hint = true) @Nullable List<Evaluator> evaluators)
    implements SharedReply {
  public CatalogDelta {
    // A coordinator of 0.5.1 sends none.
    alerts = requireNonNullElse(alerts, List.of());
  }

  /** A gateway on record, whether or not it runs. */
  @Since(value = 6, hint = true)
  public record Evaluator(String name, String host, Address address) {
    public static Evaluator of(NodeIdentity gateway) {
      return new Evaluator(gateway.name(), gateway.host(), gateway.address());
    }
  }

  /** One of the parts of a large answer, counted from 0. Only its maker knows the edition. */
  public record Page(long edition, int number, int count) {
    public static final Page FIRST = new Page(0, 0, 0);

    public boolean isLast() {
      return number + 1 == count;
    }

    public Page next() {
      return new Page(edition, number + 1, count);
    }
  }

  /** An answer whose lists are empty, and can be added to. */
  public static CatalogDelta toFill(
      long index,
      boolean complete,
      int version,
      long mostRowBytes,
      @Nullable List<Address> gateways) {
    return toFill(index, complete, version, mostRowBytes, gateways, null);
  }

  public static CatalogDelta toFill(
      long index,
      boolean complete,
      int version,
      long mostRowBytes,
      @Nullable List<Address> gateways,
      @Nullable List<Evaluator> evaluators) {
    return new CatalogDelta(
        index,
        complete,
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        version,
        null,
        mostRowBytes,
        gateways,
        null,
        null,
        new ArrayList<>(),
        evaluators);
  }

  /** Returns the same answer with empty lists, which can be added to. */
  public CatalogDelta emptied() {
    return toFill(index, complete, version, mostRowBytes, gateways, evaluators);
  }

  public CatalogDelta as(Page part) {
    return new CatalogDelta(
        index,
        complete,
        databases,
        tables,
        routes,
        tokens,
        removed,
        revisions,
        version,
        part,
        mostRowBytes,
        gateways,
        packed,
        referral,
        alerts,
        evaluators);
  }

  /** Returns the same answer with these in place of its tables and routes. */
  public CatalogDelta packedAs(PackedEntries entries) {
    return new CatalogDelta(
        index,
        complete,
        databases,
        List.of(),
        List.of(),
        tokens,
        removed,
        revisions,
        version,
        page,
        mostRowBytes,
        gateways,
        entries,
        null,
        alerts,
        evaluators);
  }

  public static CatalogDelta referralTo(Address follower, long leastIndex) {
    return new CatalogDelta(
        leastIndex,
        false,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        null,
        0,
        null,
        null,
        follower,
        List.of(),
        null);
  }

  public void addAll(CatalogDelta part) {
    databases.addAll(part.databases);
    tables.addAll(part.tables);
    routes.addAll(part.routes);
    tokens.addAll(part.tokens);
    alerts.addAll(part.alerts);
    removed.addAll(part.removed);
    revisions.addAll(part.revisions);
  }

  /** The tables that are new or changed, whole. {@code known} gives the receiver's by id. */
  public List<TableSchema> schemas(LongFunction<@Nullable TableSchema> known) {
    List<TableSchema> schemas = new ArrayList<>(tables);
    for (TableRevision revision : revisions) {
      schemas.add(revision.applyTo(requireNonNull(known.apply(revision.outline().id()))));
    }
    return schemas;
  }
}
