package com.rubicell.settlement.period;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.RegionTotals;
import java.util.List;
import java.util.Map;

/** A statement with the bytes of its two files. */
public record Revision(
    Statement statement, byte[] statementJson, Digest statementDigest, byte[] batteriesCsv) {

  /** What the next revision of the period needs from this one. */
  public record Summary(
      int revision, Digest digest, List<JournalRange> ranges, List<RegionTotals> regions) {}

  public Map<String, byte[]> getContentByFileName() {
    return Map.of(Statement.FILE_NAME, statementJson, BatteryTotalsCsv.FILE_NAME, batteriesCsv);
  }

  public Summary createSummary() {
    return new Summary(
        statement.revision(),
        statementDigest,
        statement.ranges(),
        statement.regions().stream().map(Revision::extractTotals).toList());
  }

  public static RegionTotals extractTotals(Statement.Region region) {
    return new RegionTotals(
        region.regionId(), region.readingsCounted(), region.energy().meteredJ(), region.netPence());
  }
}
