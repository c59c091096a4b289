package com.rubicell.audit;

import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.dispatch.DerivedBaseline;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.market.LikeDayBaselines;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;

/** Recomputes derived baselines from the statements that an audit has verified. */
record DerivationCheck(StatementClient client, NavigableMap<Long, AuditHistory.Period> periods)
    implements LikeDayBaselines.Statements {

  /** Returns whether no source of {@code derived} precedes the verified periods. */
  boolean canRecompute(DerivedBaseline derived) {
    return !periods.isEmpty()
        && derived.sources().stream().allMatch(source -> source.period() >= periods.firstKey());
  }

  /** Returns how {@code derived} differs from the result of its method, if it does. */
  Optional<String> findDifference(DerivedBaseline derived, List<String> regionIds)
      throws IOException {
    if (!List.of(LikeDayBaselines.METHOD, LikeDayBaselines.FIRST_METHOD)
        .contains(derived.method())) {
      return Optional.of("its method " + Fields.abbreviateText(derived.method()) + " is unknown");
    }
    if (derived.sources().isEmpty() || countRevisions(derived.sources().getFirst().period()) == 0) {
      return Optional.of("its first source is not an earlier statement");
    }
    DerivedBaseline expected =
        new LikeDayBaselines(this, derived.sources().getFirst().period(), derived.method())
            .deriveBaseline(derived.caller(), derived.period(), regionIds);
    if (!expected.sources().equals(derived.sources())) {
      return Optional.of("it names other revisions than its method reads");
    }
    var expectedLevels = new HashSet<>(expected.regions());
    return derived.regions().stream()
        .filter(level -> level.regionIndex() >= 0 && level.regionIndex() < regionIds.size())
        .filter(level -> !expectedLevels.contains(level))
        .findFirst()
        .map(
            level ->
                "the statements do not give %s W for region %s"
                    .formatted(level.watts(), regionIds.get(level.regionIndex())));
  }

  @Override
  public int countRevisions(long period) {
    AuditHistory.Period verified = periods.get(period);
    return verified == null ? 0 : verified.digests().size();
  }

  @Override
  public byte[] readStatement(long period, int revision) throws IOException {
    byte[] json = client.getStatement(period, revision);
    String digest = Objects.requireNonNull(periods.get(period)).digests().get(revision);
    if (!Digest.compute(json).toHex().equals(digest)) {
      throw new IOException(
          "revision " + revision + " of period " + period + " is not the verified statement");
    }
    return json;
  }
}
