package com.rubicell.verifier;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.StatementWriter;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * Initializes what the later steps of a replay need, on the cores that its first steps leave idle.
 * journal/verify-speed.md has the gain.
 */
public enum Preloader implements Runnable {
  CODECS,
  STATEMENT,
  HEADERS;

  /** Enough calls for the optimizing compiler, which alone uses the CPU's SHA instructions. */
  private static final int HEADER_COUNT = 10_000;

  private static final int LINE_COUNT = 2000;

  /** The tasks are not lambdas, because linking the first one would delay all of them. */
  public static void startPreloading() {
    for (Preloader task : values()) {
      var thread = new Thread(task, "preloader");
      thread.setDaemon(true);
      thread.start();
    }
  }

  @Override
  public void run() {
    switch (this) {
      case CODECS -> generateCodecs();
      case STATEMENT -> preloadStatement();
      case HEADERS -> warmUpHeaders();
    }
  }

  private static void generateCodecs() {
    for (Class<?> type :
        List.of(
            Seal.class,
            Genesis.class,
            RulesetEntry.class,
            Enrolment.class,
            SpanInstruction.class,
            CarriedInput.class,
            CarriedInputs.class,
            JournalRange.class)) {
      var _ = RecordCodec.of(type);
    }
  }

  private static void preloadStatement() {
    var line = new PayAsInstructedResult.Line("id", 1, -1000, 1000, 0, 0);
    var result = new PayAsInstructedResult(Collections.nCopies(LINE_COUNT, line), 0, 0, 0);
    var _ =
        StatementWriter.encodeRegion(
            new Statement.Region(
                "id", 0, 0, new Statement.Energy(0, 0, 0, 0, 0L), 0, result, null, null, null));
    var _ = Instant.EPOCH + " " + LondonCalendar.computeSettlementDate(0);
  }

  private static void warmUpHeaders() {
    byte[] bytes = new EntryHeader(0, 0, 0, 0, 0, 0, 0, Digest.ZERO, Digest.ZERO).encode();
    for (int i = 0; i < HEADER_COUNT; i++) {
      var _ =
          EntryHeader.decode(bytes, 0)
              .payloadHash()
              .equals(Digest.compute(bytes, 0, i % bytes.length));
    }
  }
}
