package com.rubicell.settlement.market;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.model.dispatch.Fields;
import java.util.Arrays;
import java.util.Iterator;
import java.util.regex.Pattern;

/** Converts a BMRS download, whose records lie between HDR and FTR and have no column names. */
final class BmrsFile {
  /** A file in which column names follow the HDR line is ordinary CSV with a title. */
  static final Pattern START = Pattern.compile("\\uFEFF?\\s*HDR,.*\\R\\s*[A-Z]+,.*\\d");

  private static final String TITLE = "SYSTEM BUY SELL DATA";
  private static final String HEADER =
      "recordType,settlementDate,settlementPeriod,systemSellPrice,systemBuyPrice";
  private static final int COLUMN_COUNT = 5;

  private BmrsFile() {}

  /** Returns CSV with the same line numbers. {@code content} may hold several downloads. */
  static byte[] convertToCsv(String sourceName, byte[] content) {
    var csv = new StringBuilder();
    int recordCount = -1;
    Iterator<String> lines = new String(content, UTF_8).replace("\uFEFF", "").lines().iterator();
    for (int lineNumber = 1; lines.hasNext(); lineNumber++) {
      String line = lines.next().strip();
      String[] fields = line.split(",", COLUMN_COUNT + 1);
      String type = fields.length > 1 ? fields[0] : line;
      if (type.equals("HDR") && recordCount < 0 && line.startsWith("HDR," + TITLE)) {
        csv.append(csv.indexOf(HEADER) < 0 ? HEADER : "");
        recordCount = 0;
      } else if (type.equals("SSB") && recordCount >= 0 && fields.length >= COLUMN_COUNT) {
        csv.append(String.join(",", Arrays.copyOf(fields, COLUMN_COUNT)));
        recordCount++;
      } else if (recordCount >= 0 && (line + ",").startsWith("FTR," + recordCount + ",")) {
        recordCount = -1;
      } else if (!line.replace(",", "").isEmpty()) {
        throw new IllegalArgumentException(
            sourceName
                + " line "
                + lineNumber
                + (recordCount < 0
                    ? ": of the HDR files of BMRS only "
                        + TITLE
                        + " can be read, so replace the HDR line of any other by column names, and remove its FTR line"
                    : ": expected an SSB record or FTR," + recordCount)
                + "; the line is '"
                + Fields.abbreviateText(line)
                + "'");
      }
      csv.append('\n');
    }
    if (recordCount >= 0) {
      throw new IllegalArgumentException(
          sourceName + ": the file is truncated before its FTR line");
    }
    return csv.toString().getBytes(UTF_8);
  }
}
