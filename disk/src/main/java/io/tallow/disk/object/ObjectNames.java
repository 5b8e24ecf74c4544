package io.tallow.disk.object;

import io.tallow.model.ObjectName;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An ascending set of names. A node has millions, so they lie in one array, and neither the garbage
 * collector nor a comparison with a peer has to visit each.
 */
final class ObjectNames extends AbstractSet<ObjectName> {
  /** Each name's epoch, and then its sequence. */
  private final LongArrayList numbers = new LongArrayList();

  private long digest;

  @Override
  public int size() {
    return numbers.size() / 2;
  }

  /** Equal sets have equal digests. */
  long digest() {
    return digest;
  }

  ObjectName get(int index) {
    return new ObjectName(numbers.getLong(2 * index), numbers.getLong(2 * index + 1));
  }

  private final class AsList extends AbstractList<ObjectName> implements RandomAccess {
    @Override
    public ObjectName get(int index) {
      return ObjectNames.this.get(index);
    }

    @Override
    public int size() {
      return ObjectNames.this.size();
    }
  }

  @Override
  public Iterator<ObjectName> iterator() {
    return new AsList().iterator();
  }

  /** Returns a negative number if it is absent, as {@link Collections#binarySearch} does. */
  int indexOf(@Nullable Object other) {
    return other instanceof ObjectName name ? Collections.binarySearch(new AsList(), name) : -1;
  }

  @Override
  public boolean contains(@Nullable Object name) {
    return indexOf(name) >= 0;
  }

  @Override
  public boolean add(ObjectName name) {
    int found = indexOf(name);
    if (found < 0) {
      numbers.addElements(2 * ~found, new long[] {name.epoch(), name.sequence()});
      digest += hashOf(name);
    }
    return found < 0;
  }

  /** In ascending order, new names move none of each other. */
  @Override
  public boolean addAll(Collection<? extends ObjectName> names) {
    return super.addAll(names.stream().sorted().toList());
  }

  @Override
  public boolean remove(@Nullable Object name) {
    int found = indexOf(name);
    if (found >= 0) {
      digest -= hashOf(get(found));
      numbers.removeElements(2 * found, 2 * found + 2);
    }
    return found >= 0;
  }

  private static long hashOf(ObjectName name) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(~name.epoch()) + name.sequence());
  }
}
