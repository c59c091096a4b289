package com.rubicell.protocol;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names one server process. {@code shard} is 0 for every role but metering. */
public record NodeId(NodeRole role, int shard, int index) implements Comparable<NodeId> {
  private static final Pattern FORMAT =
      Pattern.compile(
          "(api|dispatch|gateway|settler|metering-(0|[1-9][0-9]{0,3}))-(0|[1-9][0-9]{0,3})");

  public NodeId {
    if (index < 0 || shard < 0 || (shard != 0 && role != NodeRole.METERING)) {
      throw new IllegalArgumentException(
          "invalid node id: role=" + role + ", shard=" + shard + ", index=" + index);
    }
  }

  public static NodeId of(NodeRole role, int index) {
    return new NodeId(role, 0, index);
  }

  /** Parses the form that {@link #toString} returns. */
  public static NodeId parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "node id must look like dispatch-0, metering-1-2, gateway-0, api-0 or settler-0, but was '"
              + text
              + "'");
    }
    int index = Integer.parseInt(matcher.group(3));
    return matcher.group(2) == null
        ? of(NodeRole.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), index)
        : new NodeId(NodeRole.METERING, Integer.parseInt(matcher.group(2)), index);
  }

  @Override
  public int compareTo(NodeId other) {
    if (role != other.role) {
      return role.compareTo(other.role);
    }
    return shard != other.shard
        ? Integer.compare(shard, other.shard)
        : Integer.compare(index, other.index);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeId nodeId && compareTo(nodeId) == 0;
  }

  /**
   * Unlike the generated method, does not use the enum's identity hash, so it is the same in every
   * run.
   */
  @Override
  public int hashCode() {
    return (role.ordinal() * 1021 + shard) * 1021 + index;
  }

  @Override
  public String toString() {
    return role.getLabel() + (role == NodeRole.METERING ? "-" + shard : "") + "-" + index;
  }
}
