package io.tallow.bench;

import io.tallow.bench.age.AgeCommand;
import io.tallow.bench.coordinator.CoordinatorBenchCommand;
import io.tallow.bench.coordinator.Shard;
import io.tallow.bench.devices.DevicesCommand;
import io.tallow.bench.features.FeaturesCommand;
import io.tallow.bench.fleet.FleetCommand;
import io.tallow.bench.fleet.ReportCommand;
import io.tallow.bench.peers.PeersCommand;
import io.tallow.bench.tenant.TenantCommand;
import picocli.CommandLine.Command;

/** The benchmarks. */
@Command(
    name = "bench",
    description = "Benchmarks. Each checks its answers and exits non-zero on a wrong one.",
    subcommands = {
      FleetCommand.class,
      ReportCommand.class,
      DevicesCommand.class,
      AgeCommand.class,
      TenantCommand.class,
      PeersCommand.class,
      FeaturesCommand.class,
      CoordinatorBenchCommand.class,
      Shard.class
    })
public final class BenchCommand {}
