package com.rubicell.api.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.CanonicalJson;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Lists, publishes and withdraws rulesets. */
public final class RulesetRoutes {
  private static final String PATH = "/v1/rulesets";
  private static final int MAX_BODY_BYTES = 4_096;

  private final DispatchAccess access;
  private final int periodSeconds;

  public RulesetRoutes(DispatchAccess access, int periodSeconds) {
    this.access = access;
    this.periodSeconds = periodSeconds;
  }

  public void registerListing(ApiRouter router) {
    router.addGet(
        PATH,
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                new DispatchRequest.ListRulesets(),
                DispatchReply.Rulesets.class,
                this::formatRulesets));
  }

  public void register(ApiRouter router) {
    registerListing(router);
    router.addPost(
        PATH + "?effective_period", ApiRouter.ADMINISTRATORS, MAX_BODY_BYTES, this::publishRuleset);
    router.addPost(
        PATH + "/:effective_period/withdraw",
        ApiRouter.ADMINISTRATORS,
        MAX_BODY_BYTES,
        request ->
            sendChange(
                request,
                new RulesetWithdrawal(
                    request.getCaller().toString(), getEffectivePeriod(request))));
  }

  private void publishRuleset(ApiRequest request) {
    Ruleset ruleset = Ruleset.parse(request.getBody());
    ruleset.checkPeriodSeconds(periodSeconds);
    sendChange(
        request,
        new RulesetEntry(
            request.getCaller().toString(),
            getEffectivePeriod(request),
            ruleset.toCanonicalJson()));
  }

  private long getEffectivePeriod(ApiRequest request) {
    return request.getLongParameter(
        "effective_period",
        DispatchRequest.Append.NEXT_PERIOD,
        0,
        Instruction.MAX_TIME_MILLIS / 1_000 / periodSeconds);
  }

  /** Answers with the rulesets that are pending afterwards, since one may replace this change. */
  private void sendChange(ApiRequest request, DispatchEntry change) {
    access.fetchResult(
        request,
        new DispatchRequest.Append(change),
        result -> {
          if (result instanceof DispatchReply.Rejected rejected) {
            throw DispatchAccess.createRejection(rejected.detail());
          }
          access.fetchReply(
              request,
              new DispatchRequest.ListRulesets(),
              DispatchReply.Rulesets.class,
              reply ->
                  access.sendWithWarnings(
                      request, formatChange((DispatchReply.Committed) result, reply)));
        });
  }

  private ObjectNode formatChange(DispatchReply.Committed committed, DispatchReply.Rulesets reply) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("index", committed.index())
            .put("effective_period", committed.effectivePeriod().orElseThrow());
    body.putArray("pending")
        .addAll(
            formatEntries(reply).stream()
                .filter(entry -> entry.path("state").asText().equals("pending"))
                .sorted(Comparator.comparingLong(entry -> entry.path("effective_period").asLong()))
                .toList());
    return body;
  }

  private JsonNode formatRulesets(DispatchReply.Rulesets reply) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("period_s", periodSeconds)
            .put("current_period", reply.currentPeriod());
    body.putArray("rulesets").addAll(formatEntries(reply));
    return body;
  }

  private List<JsonNode> formatEntries(DispatchReply.Rulesets reply) {
    List<RulesetEntry> entries = reply.rulesets();
    var lastIndexByPeriod = new TreeMap<Long, Integer>();
    for (int i = 0; i < entries.size(); i++) {
      lastIndexByPeriod.put(entries.get(i).effectivePeriod(), i);
    }
    String[] states = new String[entries.size()];
    Arrays.fill(states, "replaced");
    lastIndexByPeriod.forEach(
        (period, index) -> states[index] = period > reply.currentPeriod() ? "pending" : "ended");
    Optional.ofNullable(lastIndexByPeriod.floorEntry(reply.currentPeriod()))
        .ifPresent(entry -> states[entry.getValue()] = "in_force");
    return IntStream.range(0, entries.size())
        .mapToObj(i -> formatEntry(entries.get(i), states[i]))
        .toList();
  }

  private JsonNode formatEntry(RulesetEntry entry, String state) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("effective_period", entry.effectivePeriod())
        .put(
            "effective_from",
            Instant.ofEpochSecond(entry.effectivePeriod() * periodSeconds).toString())
        .put("state", state)
        .put("sha256", Digest.compute(entry.canonicalJson()).toHex())
        .put("caller", entry.caller())
        .set("ruleset", CanonicalJson.decodeValue(entry.canonicalJson(), JsonNode.class));
  }
}
