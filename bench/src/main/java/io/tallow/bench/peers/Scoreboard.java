package io.tallow.bench.peers;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tallow.bench.load.Figures;
import io.tallow.bench.load.TextTable;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The figures of all trials, and Tallow's ratio to the best peer. */
final class Scoreboard {
  /** The leads of the measures of one suite are summed up as well. */
  record Measure(String name, boolean moreIsBetter, @Nullable String suite) {
    Measure(String name, boolean moreIsBetter) {
      this(name, moreIsBetter, null);
    }
  }

  private final Map<Measure, Map<Contender, Figures>> figures = new LinkedHashMap<>();
  private final Set<Contender> contenders = EnumSet.noneOf(Contender.class);
  private final PrintWriter out;

  Scoreboard(PrintWriter out) {
    this.out = out;
  }

  void add(Contender contender, Measure measure, double value) {
    contenders.add(contender);
    figures.computeIfAbsent(measure, _ -> new EnumMap<>(Contender.class));
    of(measure, contender).add(value);
    out.printf("%s: %s: %s%n", contender.label, measure.name(), TextTable.format(value));
  }

  /** Medians with their ranges. A lead of 2 means twice as good as the best peer. */
  TextTable table() {
    List<Contender> ours = contenders.stream().filter(each -> !each.isPeer()).toList();
    boolean compared = !ours.isEmpty() && ours.size() < contenders.size();
    var headings = new ArrayList<>(List.of("Median (range)"));
    contenders.forEach(each -> headings.add(each.label));
    if (compared) {
      headings.add("Tallow's lead");
    }
    var table = new TextTable(headings.toArray());
    for (Measure measure : figures.keySet()) {
      var cells = new ArrayList<Object>(List.of(measure.name()));
      contenders.forEach(each -> cells.add(of(measure, each)));
      if (compared) {
        cells.add(
            ours.stream()
                .map(each -> TextTable.format(lead(measure, each)))
                .collect(joining(" / ")));
      }
      table.add(cells.toArray());
    }
    if (compared) {
      figures.keySet().stream()
          .map(Measure::suite)
          .filter(Objects::nonNull)
          .distinct()
          .forEach(suite -> {
            table.add(summary(suite, "the worst", ours, leads -> leads.min().orElseThrow()));
            table.add(
                summary(
                    suite,
                    "geometric mean",
                    ours,
                    leads -> Math.exp(leads.map(Math::log).average().orElseThrow())));
          });
    }
    return table;
  }

  private Object[] summary(
      String suite, String name, List<Contender> ours, ToDoubleFunction<DoubleStream> ofLeads) {
    var cells = new ArrayList<Object>(List.of(suite + ", " + name));
    contenders.forEach(_ -> cells.add(""));
    cells.add(
        ours.stream()
            .map(each ->
                figures.keySet().stream()
                    .filter(measure -> suite.equals(measure.suite()))
                    .mapToDouble(measure -> lead(measure, each)))
            .map(leads -> TextTable.format(ofLeads.applyAsDouble(leads)))
            .collect(joining(" / ")));
    return cells.toArray();
  }

  private double lead(Measure measure, Contender ours) {
    double own = of(measure, ours).median();
    return contenders.stream()
        .filter(Contender::isPeer)
        .mapToDouble(peer -> of(measure, peer).median())
        .map(theirs -> measure.moreIsBetter() ? own / theirs : theirs / own)
        .filter(lead -> !Double.isNaN(lead))
        .min()
        .orElse(Double.NaN);
  }

  private Figures of(Measure measure, Contender contender) {
    return requireNonNull(figures.get(measure)).computeIfAbsent(contender, _ -> new Figures());
  }
}
