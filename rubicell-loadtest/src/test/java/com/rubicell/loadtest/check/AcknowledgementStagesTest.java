package com.rubicell.loadtest.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.client.operator.StageTimes;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.model.dispatch.Span;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AcknowledgementStagesTest {
  @Test
  void separatesTheTypicalAcceptanceFromTheSlowest(@TempDir Path directory) throws IOException {
    List<InstructionRecord> records = new ArrayList<>();
    records.add(createRecord(300, new StageTimes(0, 0, 5_000, 250_000, "gateway-7", "north", 3)));
    records.addAll(
        Collections.nCopies(
            99, createRecord(12, new StageTimes(1_000, 2_000, 3_000, 4_000, "gateway-1", "", 0))));
    new OperatorHistory(0, records, List.of()).write(directory);

    ObjectNode stages =
        AcknowledgementStages.summarizeStages(OperatorHistory.read(directory).instructions());

    assertEquals(
        """
        {"count":10,"total_ms":12.0,"outside_leader_ms":2.0,"queue_ms":1.0,"split_ms":2.0,\
        "commit_ms":3.0,"barrier_ms":4.0,"barrier_causes":{"no_report":10},\
        "barrier_gateways":{"gateway-1":10}}\
        """,
        stages.get("typical").toString());
    assertEquals(
        """
        {"count":1,"total_ms":300.0,"outside_leader_ms":45.0,"queue_ms":0.0,"split_ms":0.0,\
        "commit_ms":5.0,"barrier_ms":250.0,"barrier_causes":{"link_class_3":1},\
        "barrier_gateways":{"gateway-7":1}}\
        """,
        stages.get("slowest_1_percent").toString());
  }

  private static InstructionRecord createRecord(long millis, StageTimes times) {
    return new InstructionRecord(
        new ScheduledInstruction(0, "id", List.of("north"), 1, 1, BigDecimal.ZERO, List.of(), 0),
        0,
        0,
        millis * 1_000_000,
        new InstructionRecord.Answer(
            Status.ACCEPTED, "", 1, "hash", 0, times, new Span(0, 0), List.of(), List.of()));
  }
}
