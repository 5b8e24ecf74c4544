package io.tallow.procedure;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicated part of the framework: unfinished procedures, recent results and holds. */
public final class Ledger<P extends Step<P>> {
  /** Results expire by counted generations, so that no jump of a clock can expire one early. */
  public static final int GENERATIONS_KEPT = 30;

  /** A procedure or a result, with its history and its places in the indexes. */
  private static final int RECORD_BYTES = 640;

  /** The ledger as plain values, for a snapshot. */
  public record Image<P extends Step<P>>(
      long nextId,
      long generation,
      List<Procedure<P>> unfinished,
      List<Result> results,
      List<Hold> holds) {}

  private record Kind(String type, @Nullable String tenant) {}

  private final TreeMap<Long, Procedure<P>> unfinished = new TreeMap<>();
  private final SequencedMap<Long, Result> results = new LinkedHashMap<>();
  private final Map<String, Long> idsByKey = new HashMap<>();
  private final Map<Kind, TreeSet<Long>> unfinishedByKind = new HashMap<>();
  private final Map<Kind, Long> lastSuccessByKind = new HashMap<>();
  private final Map<Long, Long> unfinishedBytes = new HashMap<>();
  private final Charges<String> charges = new Charges<>();
  private List<Hold> holds;
  private long nextId;
  private long generation;

  public Ledger() {
    this(new Image<>(1, 0, List.of(), List.of(), List.of()));
  }

  public Ledger(Image<P> image) {
    nextId = image.nextId();
    generation = image.generation();
    holds = image.holds();
    for (Result result : image.results()) {
      add(result);
      remember(result.key(), result.id());
    }
    image.unfinished().forEach(this::add);
  }

  public Image<P> image() {
    return new Image<>(
        nextId, generation, List.copyOf(unfinished.values()), List.copyOf(results.values()), holds);
  }

  public void apply(Event<P> event) {
    switch (event) {
      case Event.Submitted<P>(Procedure<P> procedure) -> {
        add(procedure);
        nextId = procedure.id() + 1;
      }
      case Event.Advanced<P>(long id, P step, Failure failure, long atMillis) ->
          unfinished.put(id, get(id).advance(step, failure, atMillis));
      case Event.Suspended<P>(long id, boolean suspended) ->
          unfinished.put(id, get(id).suspend(suspended));
      case Event.Finished<P> finished -> finish(finished);
      case Event.HoldsSet<P>(List<Hold> newHolds) -> holds = newHolds;
      case Event.Aged<P> _ -> age();
    }
  }

  public @Nullable Procedure<P> find(long id) {
    return unfinished.get(id);
  }

  public @Nullable Result result(long id) {
    return results.get(id);
  }

  /** The procedure, finished or not, that was last submitted under a key. */
  public @Nullable Long idOf(String key) {
    return idsByKey.get(key);
  }

  /** The id of a tenant's earliest unfinished procedure of a type, or 0. */
  public long firstUnfinished(String type, String tenant) {
    TreeSet<Long> ids = unfinishedByKind.get(new Kind(type, tenant));
    return ids == null ? 0 : ids.first();
  }

  /** The id of the last such procedure that succeeded, or 0 once its result has expired. */
  public long lastSuccess(String type, String tenant) {
    return lastSuccessByKind.getOrDefault(new Kind(type, tenant), 0L);
  }

  /** In submission order. */
  public Collection<Procedure<P>> unfinished() {
    return Collections.unmodifiableCollection(unfinished.values());
  }

  /** The latest first. */
  public Collection<Result> results() {
    return Collections.unmodifiableCollection(results.sequencedValues().reversed());
  }

  public List<Hold> holds() {
    return holds;
  }

  /** The memory that tenants' unfinished procedures and results hold. */
  public Charges<String> charges() {
    return charges;
  }

  long nextId() {
    return nextId;
  }

  Procedure<P> get(long id) {
    return Objects.requireNonNull(unfinished.get(id), "no such unfinished procedure");
  }

  private void add(Procedure<P> procedure) {
    unfinished.put(procedure.id(), procedure);
    unfinishedByKind
        .computeIfAbsent(new Kind(procedure.type(), procedure.tenant()), _ -> new TreeSet<>())
        .add(procedure.id());
    remember(procedure.key(), procedure.id());
    if (procedure.tenant() != null) {
      long bytes =
          RECORD_BYTES
              + bytesOf(procedure.subject())
              + bytesOf(procedure.key())
              + procedure.step().bytes();
      unfinishedBytes.put(procedure.id(), bytes);
      charges.add(procedure.tenant(), bytes);
    }
  }

  private void add(Result result) {
    results.put(result.id(), result);
    if (result.status() == Status.SUCCEEDED) {
      lastSuccessByKind.put(new Kind(result.type(), result.tenant()), result.id());
    }
    charge(result, 1);
  }

  private void charge(Result result, int sign) {
    if (result.tenant() != null) {
      Failure failure = result.failure();
      long texts =
          bytesOf(result.subject())
              + bytesOf(result.key())
              + bytesOf(failure == null ? null : failure.message());
      charges.add(result.tenant(), sign * (RECORD_BYTES + texts));
    }
  }

  private static long bytesOf(@Nullable String text) {
    return text == null ? 0 : 2L * text.length();
  }

  private void remember(@Nullable String key, long id) {
    if (key != null) {
      idsByKey.merge(key, id, Math::max);
    }
  }

  private void finish(Event.Finished<P> event) {
    Procedure<P> procedure = get(event.id());
    unfinished.remove(event.id());
    unfinishedByKind.computeIfPresent(
        new Kind(procedure.type(), procedure.tenant()),
        (_, ids) -> ids.remove(event.id()) && ids.isEmpty() ? null : ids);
    if (procedure.tenant() != null) {
      charges.add(procedure.tenant(), -Objects.requireNonNull(unfinishedBytes.remove(event.id())));
    }
    add(
        new Result(
            event.id(),
            procedure.type(),
            procedure.subject() + procedure.step().finding(),
            procedure.tenant(),
            procedure.key(),
            event.status(),
            event.failure(),
            procedure.history(),
            event.atMillis(),
            generation,
            event.count()));
  }

  private void age() {
    generation++;
    while (!results.isEmpty()
        && generation - results.firstEntry().getValue().generation() > GENERATIONS_KEPT) {
      Result expired = results.pollFirstEntry().getValue();
      charge(expired, -1);
      lastSuccessByKind.remove(new Kind(expired.type(), expired.tenant()), expired.id());
      if (expired.key() != null) {
        idsByKey.remove(expired.key(), expired.id());
      }
    }
  }
}
