package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.Alert;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates, replaces, pauses, resumes or drops an alert. No region is involved. */
@Since(6)
record ChangeAlert(SchemaChange.OfAlert request) implements Task.First {
  @Override
  public String name() {
    return "plan";
  }

  @Override
  public Outcome<Task, Change> run(Context context) {
    long databaseId = context.catalog().database(request.database()).id();
    List<Alert> all = context.catalog().alertsOf(databaseId);
    Alert old =
        all.stream().filter(each -> each.name().equals(request.name())).findAny().orElse(null);
    return switch (request) {
      case SchemaChange.CreateAlert create -> {
        if (old == null) {
          CatalogLimits.checkName("alert", create.name());
          CatalogLimits.checkCount("alerts in a database", all.size() + 1L, CatalogLimits.ALERTS);
        } else if (!create.orReplace()) {
          throw new TallowException(
              ErrorCode.DUPLICATE_OBJECT, "alert \"" + create.name() + "\" already exists");
        }
        var alert =
            new Alert(
                old == null ? context.state().nextId() : old.id(),
                databaseId,
                create.name(),
                create.rule(),
                old != null && old.paused(),
                old == null ? null : old.predecessor());
        context
            .room()
            .require(databaseId, CatalogBytes.of(alert) - (old == null ? 0 : CatalogBytes.of(old)));
        yield context.done(new Change.AlertSet(alert));
      }
      case SchemaChange.AlterAlert alter ->
          context.done(new Change.AlertSet(existing(old).withPaused(alter.paused())));
      case SchemaChange.DropAlert drop ->
          old == null && drop.ifExists()
              ? context.done()
              : context.done(new Change.AlertRemoved(existing(old).id()));
    };
  }

  private Alert existing(@Nullable Alert alert) {
    if (alert == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_OBJECT, "alert \"" + request.name() + "\" does not exist");
    }
    return alert;
  }
}
