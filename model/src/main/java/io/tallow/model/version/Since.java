package io.tallow.model.version;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The cluster version that introduced a case, a step, a constant or a component. Until that version
 * is turned on, the leader takes no request and logs no record that uses it. A component counts as
 * used unless it is null, zero or false.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
  int value();

  /**
   * Whether it can be used at once: a component that an older node may ignore, or a record that
   * reaches an older node only inside such a component.
   */
  boolean hint() default false;
}
