package com.rubicell.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The {@link FormatVersion} that added a record component, a record or an enum constant.
 *
 * <p>Older versions omit the component, and decode it as its zero value: 0, false, an empty string,
 * array, list or optional, the first enum constant or subtype, or a record of zero values. They
 * cannot encode the record or the constant, which must follow the older alternatives of its type.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
