package io.tallow.cli.server;

import io.tallow.wire.Metric;
import io.tallow.wire.runtime.Loop;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A started node, as monitoring sees it. Both questions are asked on its loop. */
record RunningNode(Loop loop, BooleanSupplier ready, Supplier<List<Metric>> metrics) {}
