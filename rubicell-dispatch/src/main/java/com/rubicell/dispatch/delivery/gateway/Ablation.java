package com.rubicell.dispatch.delivery.gateway;

import java.util.List;

/** Switches for measuring each mechanism alone: RUBICELL_OFF lists those that are turned off. */
public final class Ablation {
  private static final List<String> NAMES =
      List.of(System.getenv().getOrDefault("RUBICELL_OFF", "").split(","));
  public static final boolean LONG_FIRST = NAMES.contains("long"),
      DEFERRAL = NAMES.contains("defer"),
      OVERTAKING = NAMES.contains("overtake"),
      HUB_BATCH = NAMES.contains("hub"),
      HOLD = NAMES.contains("hold"),
      BURST_MEMORY = NAMES.contains("memory"),
      BURST_END = NAMES.contains("end"),
      LIMITER = NAMES.contains("limiter"),
      DELAY_SIGNAL = NAMES.contains("delay"),
      PIPELINE = NAMES.contains("pipeline"),
      PAUSE = NAMES.contains("pause"),
      WRITE_HOLD = NAMES.contains("writehold"),
      CONTINUATION_HOLD = NAMES.contains("conthold"),
      TURNS = NAMES.contains("turns"),
      AGE_DEADLINE = NAMES.contains("age"),
      LAG_IN_SAMPLES = NAMES.contains("lag"),
      SHORT_MARGIN = NAMES.contains("margin"),
      HIGH_THRESHOLD = NAMES.contains("threshold");

  private Ablation() {}
}
