package com.rubicell.loadtest.check;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.StageTimes;
import com.rubicell.loadtest.history.InstructionRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The report's {@code ack_stages}. Percentiles of stages do not add up, so the acceptances are
 * ranked by their total time, and each band of ranks gets the mean of each stage.
 */
final class AcknowledgementStages {
  private static final int MAX_HOLDER_COUNT = 8;

  private AcknowledgementStages() {}

  static ObjectNode summarizeStages(List<InstructionRecord> records) {
    List<InstructionRecord> ranked =
        records.stream()
            .filter(InstructionRecord::isAccepted)
            .sorted(Comparator.comparingLong(AcknowledgementStages::getTotalMicros))
            .toList();
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.set("typical", summarizeBand(ranked, 45, 55));
    json.set("slowest_1_percent", summarizeBand(ranked, 99, 100));
    json.set("all", summarizeBand(ranked, 0, 100));
    return json;
  }

  private static ObjectNode summarizeBand(
      List<InstructionRecord> ranked, int startPercent, int endPercent) {
    List<InstructionRecord> band =
        ranked.subList(
            ranked.size() * startPercent / 100, Math.ceilDiv(ranked.size() * endPercent, 100));
    List<StageTimes> times = band.stream().map(record -> record.answer().stageTimes()).toList();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("count", band.size())
            .put("total_ms", averageMillis(band, AcknowledgementStages::getTotalMicros))
            .put(
                "outside_leader_ms",
                averageMillis(
                    band,
                    record -> getTotalMicros(record) - record.answer().stageTimes().sumMicros()))
            .put("queue_ms", averageMillis(times, StageTimes::queueMicros))
            .put("split_ms", averageMillis(times, StageTimes::splitMicros))
            .put("commit_ms", averageMillis(times, StageTimes::commitMicros))
            .put("barrier_ms", averageMillis(times, StageTimes::barrierMicros));
    json.set("barrier_causes", countCommonest(times, AcknowledgementStages::describeCause));
    json.set(
        "barrier_gateways",
        countCommonest(
            times.stream().filter(stages -> !stages.holderGateway().isEmpty()).toList(),
            StageTimes::holderGateway));
    return json;
  }

  private static String describeCause(StageTimes times) {
    if (times.holderRegionId().isEmpty()) {
      return times.holderGateway().isEmpty() ? "no_wait" : "no_report";
    }
    return times.holderLinkClass() == 0
        ? "unsent_setpoint"
        : "link_class_" + times.holderLinkClass();
  }

  private static ObjectNode countCommonest(
      List<StageTimes> times, Function<StageTimes, String> classifier) {
    ObjectNode counts = JsonNodeFactory.instance.objectNode();
    times.stream()
        .collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_HOLDER_COUNT)
        .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
    return counts;
  }

  private static long getTotalMicros(InstructionRecord record) {
    return (record.answeredNanos() - record.scheduledNanos()) / 1_000;
  }

  private static <T> double averageMillis(List<T> elements, ToLongFunction<T> getMicros) {
    return Math.round(elements.stream().mapToLong(getMicros).average().orElse(0)) / 1e3;
  }
}
