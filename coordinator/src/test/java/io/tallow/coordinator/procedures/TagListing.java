package io.tallow.coordinator.procedures;

import io.tallow.coordinator.archive.Round;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.PackedCatalog;
import io.tallow.model.version.Tagged;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.Archived;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.node.CatalogPacking;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Lists every tag that this build stores or sends, one to a line, with its type and version. */
final class TagListing {
  private final String use;
  private final SortedSet<String> lines = new TreeSet<>();
  private final Set<Class<?>> seen = new HashSet<>();

  private TagListing(String use) {
    this.use = use;
  }

  static SortedSet<String> ofThisBuild() {
    var stored = new TagListing("stored");
    Stream.of(
            Entry.class,
            Committed.Snapshot.class,
            PackedCatalog.Part.class,
            BackupIndex.Header.class,
            BackupIndex.TableCopy.class,
            SplitNote.class,
            Round.class,
            Archived.Listing.class,
            ArchiveRequest.Copies.class)
        .forEach(stored::visit);
    var sent = new TagListing("sent");
    sent.visit(Request.class);
    sent.visit(CatalogPacking.Entries.class);
    for (Class<?> request : Tagged.casesOf(Request.class).toList()) {
      sent.add(
          nameOf(request) + " is answered with " + sent.visit(Replies.typeOfReply(request)),
          Tagged.of(request));
    }
    stored.lines.addAll(sent.lines);
    return stored.lines;
  }

  /** Lists what a type is made of, and returns its name. */
  private String visit(Type type) {
    if (type instanceof TypeVariable<?>) {
      return visit(Task.class);
    }
    if (type instanceof ParameterizedType generic) {
      String raw = visit(generic.getRawType());
      return raw.equals("List") ? "List of " + visit(generic.getActualTypeArguments()[0]) : raw;
    }
    Class<?> plain = (Class<?>) type;
    if (plain.getName().startsWith("io.tallow") && seen.add(plain)) {
      listParts(plain);
    }
    return nameOf(plain);
  }

  private void listParts(Class<?> type) {
    String name = nameOf(type);
    if (type.equals(Task.class)) {
      StepTags.all().values().forEach(step -> add("Task may be " + visit(step), Tagged.of(step)));
    } else if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        Tagged tagged = Tagged.of((Enum<?>) constant);
        add(name + " may be " + tagged.tag(), tagged);
      }
    } else if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        Tagged own = Tagged.of(component);
        add(
            name + " has " + own.tag() + ": " + visit(component.getGenericType()),
            own.since() == 0 ? Tagged.of(type) : own);
      }
    } else {
      Tagged.casesOf(type).forEach(each -> add(name + " may be " + visit(each), Tagged.of(each)));
    }
  }

  private void add(String fact, Tagged tagged) {
    String since = tagged.since() == 0 ? "" : " since " + tagged.since();
    lines.add(use + " " + fact + (tagged.hint() ? " (a hint)" : "") + since);
  }

  private static String nameOf(Class<?> type) {
    return StepTags.all().entrySet().stream()
        .filter(step -> step.getValue().equals(type))
        .map(Map.Entry::getKey)
        .findAny()
        .orElseGet(() ->
            (type.isMemberClass() ? nameOf(type.getEnclosingClass()) + "." : "")
                + Tagged.of(type).tag());
  }
}
