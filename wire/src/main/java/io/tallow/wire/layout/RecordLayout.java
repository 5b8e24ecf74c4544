package io.tallow.wire.layout;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record: its length, then its components. Extra ones are skipped, and missing ones are zero. */
final class RecordLayout extends Layout {
  private final Class<?> type;
  private final MethodHandle constructor;
  private final Component[] components;

  private record Component(MethodHandle accessor, Layout layout, @Nullable Object zero) {}

  RecordLayout(Class<?> type) {
    this.type = type;
    RecordComponent[] declared = type.getRecordComponents();
    components = new Component[declared.length];
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int i = 0; i < declared.length; i++) {
        components[i] =
            new Component(
                lookup.unreflect(declared[i].getAccessor()).asType(MethodType.genericMethodType(1)),
                Layout.of(declared[i].getGenericType()),
                Array.get(Array.newInstance(declared[i].getType(), 1), 0));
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
  }

  @Override
  void write(Sink out, Object value) {
    int mark = out.beginSpan();
    for (Component component : components) {
      component.layout().writeNullable(out, get(component, value));
    }
    out.endSpan(mark);
  }

  @Override
  Object read(Source in) {
    int end = in.beginSpan();
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.isBefore(end) ? components[i].layout().readNullable(in) : components[i].zero();
    }
    in.endSpan(end);
    try {
      return (Object) constructor.invokeExact(values);
    } catch (Throwable refused) {
      throw new IllegalArgumentException("a message holds an invalid " + type, refused);
    }
  }

  private @Nullable Object get(Component component, Object value) {
    try {
      return (Object) component.accessor().invokeExact(value);
    } catch (Throwable failure) {
      throw new IllegalArgumentException("cannot read a component of " + type, failure);
    }
  }
}
