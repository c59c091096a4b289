package com.rubicell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.PayAsInstructedResult.Line;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.Region;
import com.rubicell.settlement.statement.StatementWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementWriterTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "plain /~", "a\"b", "a\\b", "a\nb\u001f", "é€🔋"})
  void writesTheSameBytesAsDataBinding(String clusterId) {
    var lines = new ArrayList<Line>();
    for (int exponent = 0; exponent <= 18; exponent++) {
      long power = Math.powExact(10L, exponent);
      lines.add(new Line("i" + exponent, power, power - 1, -power, 1 - power, exponent));
      lines.add(
          new Line(
              "x".repeat(64),
              Long.MAX_VALUE,
              Long.MIN_VALUE,
              Long.MIN_VALUE + 1,
              -power,
              Long.MAX_VALUE - 1));
    }
    var pair =
        new GbBalancingResult.PairResult(
            -1, 3, 4, 5, BigInteger.ZERO, BigInteger.ONE, 6, BigInteger.TWO, BigInteger.TEN);
    var energy = new Statement.Energy(1, 2, 3, 4, 5L);
    List<Region> regions =
        List.of(
            new Region(
                "a", 1, 2, energy, 3, new PayAsInstructedResult(lines, 4, 5, 6), null, null, null),
            new Region(
                "b",
                1,
                2,
                energy,
                3,
                new PayAsInstructedResult(List.of(), 4, 5, 6),
                null,
                null,
                null),
            new Region(
                "c",
                1,
                2,
                energy,
                3,
                null,
                new GbBalancingResult(
                    1,
                    2,
                    3,
                    BigInteger.valueOf(4),
                    BigInteger.valueOf(5),
                    6,
                    7,
                    8,
                    BigInteger.valueOf(9),
                    BigInteger.TEN,
                    11,
                    12,
                    List.of(pair, pair)),
                new Statement.Assessment(
                    1,
                    2,
                    3,
                    new Statement.BaselineMeasurement(4, 5, 6),
                    List.of(
                        new Statement.BaselineChange(1, 2, 3, 4),
                        new Statement.BaselineChange(5, 6, 7, 8)),
                    BigInteger.TEN,
                    BigInteger.TWO,
                    7,
                    8,
                    9,
                    Digest.ZERO),
                new Statement.CorrectionEffect(
                    List.of(
                        new Statement.CorrectionReference("a", Digest.ZERO),
                        new Statement.CorrectionReference("b", Digest.ZERO)),
                    1,
                    -2)));
    var range = new JournalRange(1, 2, 3, createDigest(4), 5, createDigest(6));
    var totals = new Statement.RegionTotals("a", 1, 2, 3);
    var statement =
        new Statement(
            Statement.FORMATS.getFirst(),
            clusterId,
            1,
            "start",
            2,
            "date",
            3,
            4,
            new Statement.RulesetReference("version", createDigest(5)),
            new Statement.SealReference(6, createDigest(7)),
            List.of(range, range),
            createDigest(8),
            new Statement.Readings(9, 10, 11, 12),
            energy,
            createDigest(13),
            regions,
            14,
            new Statement.AppliedSystemPrice(15, clusterId.isEmpty()),
            new Statement.Correction(createDigest(16), 17, 18, 19, List.of(totals, totals)));
    byte[] json =
        StatementWriter.encodeStatement(
            statement, regions.stream().map(StatementWriter::encodeRegion).toList());
    assertEquals(new String(statement.toCanonicalJson(), UTF_8), new String(json, UTF_8));
  }

  private static Digest createDigest(long firstWord) {
    return new Digest(firstWord, 0, 0, 0);
  }
}
