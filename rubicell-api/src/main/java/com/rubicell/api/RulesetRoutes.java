package com.rubicell.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.CanonicalJson;
import java.time.Instant;

/** Lists and publishes rulesets. */
public final class RulesetRoutes {
  private static final String PATH = "/v1/rulesets";
  private static final int MAX_BODY_BYTES = 4_096;

  private final DispatchAccess access;
  private final int periodSeconds;

  public RulesetRoutes(DispatchAccess access, int periodSeconds) {
    this.access = access;
    this.periodSeconds = periodSeconds;
  }

  public void register(ApiRouter router) {
    router.addGet(
        PATH,
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                new DispatchRequest.ListRulesets(),
                DispatchReply.Rulesets.class,
                this::formatRulesets));
    router.addPost(PATH, ApiRouter.ADMINISTRATORS, MAX_BODY_BYTES, this::publishRuleset);
  }

  private void publishRuleset(ApiRequest request) {
    Ruleset ruleset = Ruleset.parse(request.getBody());
    ruleset.checkPeriodSeconds(periodSeconds);
    long period =
        request.getLongParameter(
            "effective_period",
            DispatchRequest.Append.NEXT_PERIOD,
            0,
            Instruction.MAX_TIME_MILLIS / 1_000 / periodSeconds);
    access.sendCommand(
        request,
        new DispatchRequest.Append(
            new RulesetEntry(request.getCaller().toString(), period, ruleset.toCanonicalJson())));
  }

  private JsonNode formatRulesets(DispatchReply.Rulesets reply) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("period_s", periodSeconds)
            .put("current_period", reply.currentPeriod());
    ArrayNode rulesets = body.putArray("rulesets");
    for (RulesetEntry entry : reply.rulesets()) {
      rulesets
          .addObject()
          .put("effective_period", entry.effectivePeriod())
          .put(
              "effective_from",
              Instant.ofEpochSecond(entry.effectivePeriod() * periodSeconds).toString())
          .put("sha256", Digest.compute(entry.canonicalJson()).toHex())
          .put("caller", entry.caller())
          .set("ruleset", CanonicalJson.decodeValue(entry.canonicalJson(), JsonNode.class));
    }
    return body;
  }
}
