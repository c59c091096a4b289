package com.rubicell.api.route;

import static com.rubicell.settlement.LondonCalendar.SECONDS_PER_DAY;

import com.rubicell.api.ApiException;
import com.rubicell.api.DispatchAccess;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.settlement.market.LikeDayBaselines;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settler.query.SettlerClient;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Derives baselines from the statements that the settlers have published. Its methods block. */
final class BaselineDerivation implements LikeDayBaselines.Statements {
  private final SettlerClient settlers;
  private final int periodSeconds;
  private final NavigableMap<Long, StatementSummary> lastRevisionByPeriod = new TreeMap<>();
  private final Map<Long, Long> pendingSealByPeriod = new HashMap<>();
  private long latestSeal;

  BaselineDerivation(SettlerClient settlers, int periodSeconds) {
    this.settlers = settlers;
    this.periodSeconds = periodSeconds;
  }

  /** Returns an entry for each period from {@code firstPeriod} to before {@code endPeriod}. */
  List<DerivedBaseline> deriveBaselines(
      String caller, long firstPeriod, long endPeriod, List<String> regionIds) throws IOException {
    long earliestPeriod =
        Math.max(
            0,
            firstPeriod - (LikeDayBaselines.LOOKBACK_DAYS + 1L) * SECONDS_PER_DAY / periodSeconds);
    listStatements(earliestPeriod);
    if (lastRevisionByPeriod.isEmpty()) {
      throw DispatchAccess.createRejection(
          "no statement of the last " + LikeDayBaselines.LOOKBACK_DAYS + " days is published");
    }
    long latestPeriod = lastRevisionByPeriod.lastKey();
    latestSeal = Objects.requireNonNull(lastRevisionByPeriod.get(latestPeriod)).seal();
    // The first pages may have been read before that seal was published.
    listStatements(earliestPeriod);
    var method = new LikeDayBaselines(this, latestPeriod);
    var entries = new ArrayList<DerivedBaseline>();
    for (long period = firstPeriod; period < endPeriod; period++) {
      entries.add(method.deriveBaseline(caller, period, regionIds));
    }
    return entries;
  }

  @Override
  public int countRevisions(long period) {
    if (pendingSealByPeriod.getOrDefault(period, Long.MAX_VALUE) <= latestSeal) {
      throw new ApiException(
          503,
          "overloaded",
          "a correction of period " + period + " is not yet published; repeat the request");
    }
    StatementSummary last = lastRevisionByPeriod.get(period);
    return last == null ? 0 : last.revision() + 1;
  }

  @Override
  public byte[] readStatement(long period, int revision) throws IOException {
    for (BundleListing.FileReference file :
        settlers.findBundle(period, revision, false).map(BundleListing::files).orElse(List.of())) {
      if (file.path().equals(Statement.FILE_NAME)) {
        try (InputStream input = settlers.openFile(file.source()).orElse(null)) {
          if (input != null) {
            return input.readAllBytes();
          }
        }
      }
    }
    throw new IOException("no settler has revision " + revision + " of period " + period);
  }

  private void listStatements(long fromPeriod) throws IOException {
    pendingSealByPeriod.clear();
    StatementPage page;
    long nextPeriod = fromPeriod;
    do {
      page = settlers.listStatements(nextPeriod, Long.MAX_VALUE);
      for (StatementSummary summary : page.statements()) {
        lastRevisionByPeriod.put(summary.period(), summary);
        nextPeriod = summary.period() + 1;
      }
      page.pendingCorrections()
          .forEach(
              pending -> pendingSealByPeriod.merge(pending.period(), pending.seal(), Math::min));
    } while (page.truncated());
  }
}
