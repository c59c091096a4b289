package com.rubicell.model.battery;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** An MQTT topic. Topics name no battery, because each connection sees only its own messages. */
public record Topic(PayloadFormat format, Kind kind) {
  /** What a topic carries. */
  public enum Kind {
    /** Status, live readings and confirmations, to the gateway. */
    REPORT,
    /** Stored readings, to the gateway. */
    BACKLOG,
    /** Setpoints, renewals, time and credit, from the gateway. */
    COMMAND,
    /** Refusals and errors, from the gateway. */
    REPLY
  }

  private static final int KIND_COUNT = Kind.values().length;

  /** Every topic, at the position that {@link #computeIndex} gives. */
  public static final List<Topic> ALL =
      Arrays.stream(PayloadFormat.values())
          .flatMap(format -> Arrays.stream(Kind.values()).map(kind -> new Topic(format, kind)))
          .toList();

  /** The names of {@link #ALL}. */
  public static final List<String> NAMES = ALL.stream().map(Topic::getName).toList();

  public static int computeIndex(PayloadFormat format, Kind kind) {
    return format.ordinal() * KIND_COUNT + kind.ordinal();
  }

  public String getName() {
    return "v1/" + format.getLabel() + "/" + kind.name().toLowerCase(Locale.ROOT);
  }

  public boolean isFromGateway() {
    return kind == Kind.COMMAND || kind == Kind.REPLY;
  }
}
