package io.tallow.storage.region;

import io.tallow.disk.ObjectStore;
import io.tallow.disk.SharedLog;
import io.tallow.engine.Engine;
import io.tallow.storage.config.StorageConfig;
import io.tallow.storage.heir.Inheritances;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.node.ConfirmedClock;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;

/** What a storage node is given. */
public record Services(
    Loop loop,
    Network network,
    StorageConfig config,
    CoordinatorClient coordinator,
    SharedLog log,
    ObjectStore objects,
    Engine engine,
    SharedWorkers workers,
    BackgroundBudget background,
    ReplayMemory replays,
    Inheritances inheritances,
    RemoteReads remoteReads,
    ConfirmedClock clock) {}
