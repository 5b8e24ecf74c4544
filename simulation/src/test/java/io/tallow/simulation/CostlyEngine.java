package io.tallow.simulation;

import io.tallow.engine.Engine;
import io.tallow.engine.HeirStore;
import io.tallow.engine.RegionStore;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Makes an engine with a few rows cost what one with an hour of them does. */
final class CostlyEngine {
  interface Interceptor {
    Object call(String method, Object[] arguments, Supplier<Object> real);
  }

  private final World world;
  private final Loop loop;
  private final Executor upkeep;
  private final IdentityHashMap<Object, RegionStore> pinned = new IdentityHashMap<>();
  private final Set<RegionStore> summarized = Collections.newSetFromMap(new IdentityHashMap<>());

  private CostlyEngine(World world, Loop loop, Executor upkeep) {
    this.world = world;
    this.loop = loop;
    this.upkeep = upkeep;
  }

  static Engine around(Engine real, World world, Loop loop, Executor upkeep) {
    return intercept(Engine.class, real, new CostlyEngine(world, loop, upkeep)::onEngine);
  }

  private Object onEngine(String method, Object[] arguments, Supplier<Object> real) {
    return switch (method) {
      case "open" ->
          after(Cost.OPEN_REGION.spendOnWorkers(world, 1, loop), real)
              .thenApply(store -> costly((RegionStore) store));
      case "openAsHeir" ->
          after(Cost.OPEN_REGION.spendOnWorkers(world, 1, loop), real)
              .thenApply(store -> costly((HeirStore) store));
      case "scan" ->
          after(
              scan((List<?>) arguments[1], (Executor) arguments[2], (Reservation) arguments[3]),
              real);
      default -> real.get();
    };
  }

  private CompletableFuture<?> scan(List<?> snapshots, Executor turns, Reservation memory) {
    Cost.SCAN.spend(world, 1);
    Cost.SCAN_REGION.spend(world, 1);
    CompletableFuture<?> paid =
        Cost.SCAN_REGION.spendInTurns(world, snapshots.size() - 1, turns, memory::check);
    for (Object snapshot : snapshots) {
      RegionStore store = pinned.remove(snapshot);
      paid = paid.thenCompose(_ -> summarize(store, turns, memory));
    }
    return paid;
  }

  /** Only one scan pays, unless it is stopped first. */
  private CompletableFuture<?> summarize(RegionStore store, Executor turns, Reservation memory) {
    return Cost.SUMMARIZE_REGION
        .spendInTurns(world, summarized.add(store) ? 1 : 0, turns, memory::check)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            summarized.remove(store);
          }
        });
  }

  private HeirStore costly(HeirStore store) {
    return intercept(
        HeirStore.class,
        store,
        (method, arguments, real) -> {
          Object result = real.get();
          if (method.equals("apply")) {
            Cost.APPLY_ROW.spend(world, Cost.rowsIn((byte[]) arguments[0]));
          }
          return method.equals("takeOver") ? costly((RegionStore) result) : result;
        });
  }

  private RegionStore costly(RegionStore store) {
    return intercept(
        RegionStore.class,
        store,
        (method, arguments, real) -> {
          Object result = real.get();
          switch (method) {
            case "apply" -> Cost.APPLY_ROW.spend(world, Cost.rowsIn((byte[]) arguments[0]));
            case "pin" -> pinned.put(result, store);
            case "flush", "compact" -> result = costly((RegionStore.Rewrite) result);
            default -> {}
          }
          return result;
        });
  }

  private RegionStore.Rewrite costly(RegionStore.Rewrite rewrite) {
    return rewrite == null
        ? null
        : intercept(
            RegionStore.Rewrite.class,
            rewrite,
            (method, _, real) ->
                method.equals("write")
                    ? after(Cost.REWRITE_REGION.spendInTurns(world, 1, upkeep, () -> {}), real)
                    : real.get());
  }

  private static CompletableFuture<?> after(CompletableFuture<?> paid, Supplier<Object> real) {
    return paid.thenCompose(_ -> (CompletableFuture<?>) real.get());
  }

  static <T> T intercept(Class<T> type, T real, Interceptor interceptor) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                interceptor.call(
                    method.getName(),
                    arguments,
                    () -> {
                      try {
                        return method.invoke(real, arguments);
                      } catch (InvocationTargetException thrown) {
                        throw thrown.getCause() instanceof RuntimeException cause
                            ? cause
                            : new IllegalStateException(thrown.getCause());
                      } catch (IllegalAccessException impossible) {
                        throw new LinkageError(method.getName(), impossible);
                      }
                    })));
  }
}
