package com.rubicell.dispatch.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A map from region indexes. A lookup in a tree of 330 regions costs several cache misses. */
public final class RegionTable<V> {
  private final List<@Nullable V> values = new ArrayList<>();

  public @Nullable V get(int regionIndex) {
    return regionIndex < values.size() ? values.get(regionIndex) : null;
  }

  public void put(int regionIndex, V value) {
    while (values.size() <= regionIndex) {
      values.add(null);
    }
    values.set(regionIndex, value);
  }

  public V computeIfAbsent(int regionIndex, IntFunction<V> factory) {
    V value = get(regionIndex);
    if (value == null) {
      value = factory.apply(regionIndex);
      put(regionIndex, value);
    }
    return value;
  }

  /** Returns a copy, in order of region index. */
  public List<V> listValues() {
    List<V> presentValues = new ArrayList<>(values.size());
    for (V value : values) {
      if (value != null) {
        presentValues.add(value);
      }
    }
    return presentValues;
  }
}
