package io.tallow.check.promises.verdict;

import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.RunClock;
import java.util.List;
import java.util.stream.Collectors;

/** A verdict as one HTML page that needs no other file. */
public final class Report {
  private static final int SHOWN_PER_PROMISE = 20;
  private static final String STYLE =
      """
      body { font: 15px/1.5 system-ui, sans-serif; max-width: 1160px; margin: 2em auto; color: #222 }
      h1 { font-size: 1.2em } h2 { font-size: 1.1em; margin-top: 1.6em }
      table { border-collapse: collapse } pre { white-space: pre-wrap; font-size: 13px }
      td, th { padding: .15em 1em .15em 0; text-align: left; border-bottom: 1px solid #ddd }
      .kept { color: #176b2c } .broken { color: #b3261e }
      svg text { font-size: 12px; fill: #555 } svg .heading { font-weight: 600; fill: #222 }
      .fault { fill: #7a4fb5; opacity: .55 } .failed { fill: #b3261e } .grid { stroke: #ddd }
      svg .writes { fill: #1565c0 } svg .queries { fill: #e07b00 } .violation { stroke: #f00 }
      """;

  private Report() {}

  public static String render(String headline, Verdict verdict) {
    var promises = new StringBuilder();
    for (Promise promise : Promise.values()) {
      promises.append(promise(promise, verdict.against(promise)));
    }
    List<Fault> faults = verdict.history().all(Fault.class);
    String rows =
        faults.stream()
            .map(fault -> row(fault, faults, verdict.service()))
            .collect(Collectors.joining());
    return """
    <!doctype html>
    <html lang="en"><meta charset="utf-8"><title>tallow check</title>
    <style>
    %s</style>
    <h1>%s</h1>
    <ul>%s</ul>
    <h2>Timeline (UTC)</h2>
    %s
    <h2>Blind time of each fault</h2>
    <p>The longest wait, begun while the fault lasted, until every region had acknowledged a write
    and answered a query. Overlapping faults share theirs.</p>
    <table><tr><th>Start<th>Fault<th>Struck<th>Lasted<th>Blind time<th>Overlapped</tr>
    %s</table></html>
    """
        .formatted(STYLE, escape(headline), promises, Timeline.draw(verdict), rows);
  }

  private static String promise(Promise promise, List<Violation> violations) {
    if (violations.isEmpty()) {
      return "<li><b class='kept'>Kept:</b> " + escape(promise.title());
    }
    String evidence =
        violations.stream()
            .limit(SHOWN_PER_PROMISE)
            .map(Violation::describe)
            .collect(Collectors.joining("\n\n"));
    return "<li><b class='broken'>Broken (%d):</b> %s<pre>%s</pre>"
        .formatted(violations.size(), escape(promise.title()), escape(evidence));
  }

  private static String row(Fault fault, List<Fault> faults, Service service) {
    long others =
        faults.stream().filter(other -> other.overlaps(fault.start(), fault.end())).count() - 1;
    return "<tr><td>%s<td>%s<td>%s<td>%.1f s<td>%.2f s<td>%s</tr>%n"
        .formatted(
            RunClock.format(fault.start()),
            escape(fault.kind()),
            escape(String.join(", ", fault.nodes().isEmpty() ? fault.hosts() : fault.nodes())),
            RunClock.seconds(
                Math.clamp(service.last(), fault.start(), fault.end()) - fault.start()),
            RunClock.seconds(service.blindTime(fault)),
            others == 0 ? "no" : "with " + others);
  }

  /** For element content only. Nothing from a history goes into an attribute. */
  static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
