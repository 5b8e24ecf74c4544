package io.tallow.check.bench;

import io.tallow.check.bench.coordinator.CoordinatorBenchCommand;
import io.tallow.check.bench.coordinator.Shard;
import io.tallow.check.bench.features.FeaturesCommand;
import io.tallow.check.bench.fleet.FleetCommand;
import io.tallow.check.bench.fleet.ReportCommand;
import io.tallow.check.bench.peers.PeersCommand;
import picocli.CommandLine.Command;

/** The benchmarks. */
@Command(
    name = "bench",
    description = "Benchmarks. Each checks its answers and exits non-zero on a wrong one.",
    subcommands = {
      FleetCommand.class,
      ReportCommand.class,
      PeersCommand.class,
      FeaturesCommand.class,
      CoordinatorBenchCommand.class,
      Shard.class
    })
public final class BenchCommand {}
