package io.tallow.wire;

import io.tallow.model.Alert;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What gateways ask of each other about alerts. No coordinator takes part. */
public sealed interface AlertRequest<R> extends Request<R> {
  /** Asked by a gateway that would run alerts in this one's place, or that has news of a trial. */
  @Since(6)
  record IsEvaluating(@Since(value = 7, hint = true) @Nullable Trial trial)
      implements AlertRequest<Evaluating> {}

  /**
   * A gateway begins or has ended its first run of an alert.
   *
   * @param alert a hash of its name and its query
   * @param deaths how many such runs the gateway has not survived
   */
  @Since(value = 7, hint = true)
  record Trial(long alert, Address gateway, int deaths, boolean hasEnded) {}

  /**
   * The answer.
   *
   * @param isFit whether it reaches the storage nodes and an Alertmanager
   * @param catalogIndex it knows the alerts up to this index
   * @param lacksAlertmanager whether it was started without one
   */
  @Since(6)
  record Evaluating(
      String gateway,
      boolean isFit,
      long catalogIndex,
      @Since(value = 7, hint = true) boolean lacksAlertmanager) {}

  /**
   * Asked of the others in an alert's line by a gateway that is about to end alarms (S31).
   *
   * @param catalogIndex the asker's, in which the alert is so defined
   * @param runAgeNanos how long ago the run began that lacks the keys
   */
  @Since(6)
  record MayEnd(Alert alert, long catalogIndex, long runAgeNanos, List<String> keys)
      implements AlertRequest<Objections> {}

  /**
   * The answer.
   *
   * @param doubtsDefinition whether it has a later definition, or no catalog at all
   * @param foundKeys those that it has found in a later run
   */
  @Since(6)
  record Objections(String gateway, boolean doubtsDefinition, List<String> foundKeys) {}

  /**
   * Lists the alerts that a gateway runs.
   *
   * @param databaseId one database, or {@link Token#ALL_DATABASES}
   * @param catalogIndex the asker's, which the gateway first tries to reach
   */
  @Since(6)
  record ListAlarms(long databaseId, long catalogIndex) implements AlertRequest<AlertStates> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  @Since(6)
  record AlertStates(List<AlertState> alerts) {}

  /**
   * One alert on one gateway.
   *
   * @param error why its last run failed, if it did
   * @param trouble why its alarms do not reach an Alertmanager or the history, if they do not
   */
  @Since(6)
  record AlertState(
      long alertId,
      String gateway,
      @Nullable String error,
      long failingSince,
      @Nullable String trouble,
      List<AlarmState> alarms) {}

  /** The key and the details are JSON objects. */
  @Since(6)
  record AlarmState(String key, boolean isFiring, long since, String details) {}
}
