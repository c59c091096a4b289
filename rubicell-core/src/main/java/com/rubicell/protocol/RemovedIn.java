package com.rubicell.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The first {@link FormatVersion} that omits a record component, and decodes it as the zero value
 * that {@link Since} defines. The component stays declared so that older data can be migrated.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface RemovedIn {
  int value();
}
