package com.rubicell.verifier.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.TreeSet;

/** Compares published files with the replay's, and reports the first difference. */
final class StatementComparison {
  private StatementComparison() {}

  static void compareFiles(SealedFileReader reader, Revision revision) {
    if (!reader.hasContent(BatteryTotalsCsv.FILE_NAME, revision.batteriesCsv())) {
      compareBatteryTotals(reader.readBytes(BatteryTotalsCsv.FILE_NAME), revision.batteriesCsv());
    }
    if (!reader.hasContent(Statement.FILE_NAME, revision.statementJson())) {
      compareStatements(reader.readBytes(Statement.FILE_NAME), revision.statementJson());
    }
  }

  private static void compareStatements(byte[] published, byte[] replayed) {
    if (!Arrays.equals(published, replayed)) {
      compareValues(
          "",
          SealedFileReader.decodeBytes(
              Statement.FILE_NAME,
              published,
              json -> CanonicalJson.decodeValue(json, JsonNode.class)),
          CanonicalJson.decodeValue(replayed, JsonNode.class));
      throw new VerificationException(
          Statement.FILE_NAME,
          "the JSON is not canonical at byte " + Arrays.mismatch(published, replayed));
    }
  }

  private static void compareBatteryTotals(byte[] published, byte[] replayed) {
    int offset = Arrays.mismatch(published, replayed);
    if (offset >= 0) {
      int lineNumber = 1;
      int lineStart = 0;
      for (int i = 0; i < offset; i++) {
        if (replayed[i] == '\n') {
          lineNumber++;
          lineStart = i + 1;
        }
      }
      throw createError(
          BatteryTotalsCsv.FILE_NAME,
          "line " + lineNumber,
          quoteLine(published, lineStart),
          quoteLine(replayed, lineStart));
    }
  }

  private static void compareValues(String pointer, JsonNode published, JsonNode replayed) {
    if (published.isObject() && replayed.isObject()) {
      var names = new TreeSet<String>();
      published.fieldNames().forEachRemaining(names::add);
      replayed.fieldNames().forEachRemaining(names::add);
      for (String name : names) {
        compareValues(pointer + "/" + name, published.path(name), replayed.path(name));
      }
    } else if (published.isArray() && replayed.isArray()) {
      for (int i = 0; i < Math.max(published.size(), replayed.size()); i++) {
        compareValues(pointer + "/" + i, published.path(i), replayed.path(i));
      }
    } else if (!published.equals(replayed)) {
      throw createError(
          Statement.FILE_NAME, pointer, formatValue(published), formatValue(replayed));
    }
  }

  private static String formatValue(JsonNode value) {
    return value.isMissingNode() ? "absent" : Fields.abbreviateText(value.toString());
  }

  private static String quoteLine(byte[] bytes, int lineStart) {
    String text =
        new String(
            bytes, lineStart, Math.min(256, bytes.length - lineStart), StandardCharsets.UTF_8);
    return "'" + text.lines().findFirst().orElse("") + "'";
  }

  private static VerificationException createError(
      String path, String location, String published, String replayed) {
    return new VerificationException(
        path, location + " is " + published + ", but the replay gives " + replayed);
  }
}
