package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportOptionTest {
  @ParameterizedTest
  @CsvSource({"P1_UNSENT, 9, true", "P1_UNSENT, 3, false", "P1_REORDERED, 9, false"})
  void namesTheLoadOnlyForAnUnsentInstructionOnABusyMachine(
      String kind, double loadAverage, boolean expectsAdvice) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.putArray("violation_examples").add(kind + ": an instruction");

    assertEquals(
        expectsAdvice, ReportOption.findOverloadAdvice(report, loadAverage, 4).isPresent());
  }
}
