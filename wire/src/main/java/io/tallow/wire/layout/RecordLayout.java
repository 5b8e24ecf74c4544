package io.tallow.wire.layout;

import io.tallow.model.version.Tagged;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record: a tag and a value for each component that is not null, zero or false, and then a zero.
 * A reader refuses a tag that it does not know, unless that is a hint's, so nothing is misread.
 */
final class RecordLayout extends Layout {
  private static final int END = 0;
  private static final int HINT = 1;

  /** With the two bits around it, a tag fits three bytes. */
  private static final int HASH_BITS = 18;

  private final Class<?> type;
  private final MethodHandle constructor;
  private final Component[] components;
  private final @Nullable Object[] zeros;

  private record Component(int tag, MethodHandle accessor, Layout layout) {}

  RecordLayout(Class<?> type) {
    this.type = type;
    RecordComponent[] declared = type.getRecordComponents();
    components = new Component[declared.length];
    zeros = new Object[declared.length];
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int i = 0; i < declared.length; i++) {
        zeros[i] = Tagged.zeroOf(declared[i]);
        components[i] =
            new Component(
                tagOf(Tagged.of(declared[i])),
                lookup.unreflect(declared[i].getAccessor()).asType(MethodType.genericMethodType(1)),
                Layout.of(declared[i].getGenericType()));
      }
      Class<?>[] parameters =
          Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new);
      constructor =
          lookup
              .findConstructor(type, MethodType.methodType(void.class, parameters))
              .asType(MethodType.genericMethodType(parameters.length))
              .asSpreader(Object[].class, parameters.length);
    } catch (ReflectiveOperationException hidden) {
      throw new IllegalArgumentException("a message cannot hold a " + type, hidden);
    }
    if (Arrays.stream(components).mapToInt(Component::tag).distinct().count() < declared.length) {
      throw new IllegalArgumentException("two components of " + type + " have the same tag");
    }
  }

  @Override
  void write(Sink out, Object value) {
    for (int i = 0; i < components.length; i++) {
      Component component = components[i];
      Object part = get(component, value);
      if (part == null || (zeros[i] != null && part.equals(zeros[i]))) {
        continue;
      }
      out.number(component.tag());
      if (isHint(component.tag())) {
        int mark = out.beginSpan();
        component.layout().write(out, part);
        out.endSpan(mark);
      } else {
        component.layout().write(out, part);
      }
    }
    out.number(END);
  }

  @Override
  Object read(Source in) {
    @Nullable Object[] values = zeros.clone();
    int next = 0;
    for (long tag = in.number(); tag != END; tag = in.number()) {
      int end = isHint(tag) ? in.beginSpan() : -1;
      int found = find(tag, next);
      if (found >= 0) {
        values[found] = components[found].layout().read(in);
        next = found + 1;
      } else if (isHint(tag)) {
        in.endSpan(end);
      } else {
        throw Choices.unknown("component of " + type.getSimpleName());
      }
    }
    try {
      return (Object) constructor.invokeExact(values);
    } catch (Throwable refused) {
      throw new IllegalArgumentException("a message holds an invalid " + type, refused);
    }
  }

  /** The sender nearly always has the same order, so the search starts behind the last find. */
  private int find(long tag, int from) {
    for (int i = from; i < from + components.length; i++) {
      int index = i < components.length ? i : i - components.length;
      if (components[index].tag() == tag) {
        return index;
      }
    }
    return -1;
  }

  private static int tagOf(Tagged component) {
    int hash = (component.tag().hashCode() * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
    return (1 << (HASH_BITS + 1)) | (hash << 1) | (component.hint() ? HINT : 0);
  }

  private static boolean isHint(long tag) {
    return (tag & HINT) != 0;
  }

  private @Nullable Object get(Component component, Object value) {
    try {
      return (Object) component.accessor().invokeExact(value);
    } catch (Throwable failure) {
      throw new IllegalArgumentException("cannot read a component of " + type, failure);
    }
  }
}
