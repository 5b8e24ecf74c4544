package io.tallow.wire.layout;

import io.tallow.wire.Request;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/** Finds the layout of a request's reply: the {@code R} of the family that it implements. */
public final class Replies {
  private static final ClassValue<Layout> BY_REQUEST =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> request) {
          return Layout.of(typeOfReply(request));
        }
      };

  private Replies() {}

  public static Layout to(Class<?> request) {
    return BY_REQUEST.get(request);
  }

  public static Type typeOfReply(Class<?> request) {
    for (Type implemented : request.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType family
          && Request.class.isAssignableFrom((Class<?>) family.getRawType())) {
        return family.getActualTypeArguments()[0];
      }
    }
    throw new IllegalArgumentException(request + " does not name the type of its reply");
  }
}
