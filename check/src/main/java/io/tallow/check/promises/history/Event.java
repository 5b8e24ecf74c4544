package io.tallow.check.promises.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Fault.class),
  @JsonSubTypes.Type(Event.Finding.class),
  @JsonSubTypes.Type(Request.Write.class),
  @JsonSubTypes.Type(Request.Read.class),
  @JsonSubTypes.Type(Request.Owners.class),
  @JsonSubTypes.Type(Request.Change.class),
  @JsonSubTypes.Type(Request.ShapeWrite.class),
  @JsonSubTypes.Type(Request.ShapeRead.class),
  @JsonSubTypes.Type(Request.Upkeep.class)
})
public sealed interface Event permits Request, Fault, Event.Finding {
  long start();

  /** One line for the evidence of a violation. */
  String describe();

  /** A broken promise that needs no history to be seen, such as a process that died by itself. */
  record Finding(long start, Promise promise, String text) implements Event {
    @Override
    public String describe() {
      return "noticed at " + RunClock.format(start);
    }
  }
}
