package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SigningKey;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.IdTable;
import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.security.Identity;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes outcomes and feed events as JSON. */
public final class OutcomeFormatter {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeFormatter.class);

  private final String clusterId;
  private volatile SigningKey signingKey;

  public OutcomeFormatter(String clusterId, SigningKey signingKey) {
    this.clusterId = clusterId;
    this.signingKey = signingKey;
  }

  /** Returns a formatter that signs with the node's key file, which may be replaced. */
  static OutcomeFormatter createForNode(NodeContext node) throws IOException {
    Path keyFile = node.getNodeDirectory().resolve(SigningKey.FILE_NAME);
    var formatter =
        new OutcomeFormatter(
            node.getSettings().clusterId(), SigningKey.parsePem(Files.readString(keyFile)));
    node.addReloadTask(() -> formatter.reloadKey(keyFile));
    return formatter;
  }

  private void reloadKey(Path keyFile) {
    try {
      String pem = Files.readString(keyFile);
      if (!pem.equals(signingKey.toPem())) {
        signingKey = SigningKey.parsePem(pem);
      }
    } catch (IOException | AttestationException e) {
      LOGGER.error(
          "keeping the previous receipt key, because {} is unusable: {}", keyFile, e.toString());
    }
  }

  /** Returns the answer to a submission. Its {@code status} member is the HTTP status. */
  ObjectNode formatOutcome(String instructionId, DispatchReply.Outcome outcome) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("instruction_id", instructionId);
    return switch (outcome) {
      case DispatchReply.Accepted accepted ->
          json.put("outcome", "accepted")
              .put("status", 200)
              .put("index", accepted.index())
              .put("start_at", formatTime(accepted.startMillis()))
              .put("end_at", formatTime(accepted.endMillis()))
              .put("barrier_wait_us", accepted.barrierWaitMicros())
              .put("unsent", accepted.isUnsent())
              .<ObjectNode>set("timing", formatTiming(accepted.timing()))
              .<ObjectNode>setAll(ScheduleFormatter.formatChange(accepted.change(), accepted.ids()))
              .set(
                  "receipt",
                  Receipt.sign(
                          clusterId,
                          instructionId,
                          accepted.index(),
                          accepted.entryHash(),
                          accepted.requestDigest(),
                          signingKey)
                      .toJson());
      case DispatchReply.Refused refused -> {
        putRefusal(json, refused.reason(), refused.availableWatts());
        if (refused.index() > 0) {
          json.put("index", refused.index());
        }
        yield json.setAll(
            new ApiException(
                    getHttpStatus(refused.reason()), refused.reason().getLabel(), refused.detail())
                .toProblem());
      }
      case DispatchReply.Pending _ ->
          json.put("outcome", "pending")
              .setAll(
                  new ApiException(
                          504,
                          "pending",
                          "the instruction was forwarded and may still commit; submit it again to learn its outcome")
                      .toProblem());
      case DispatchReply.OutcomeUnknown _ ->
          json.put("outcome", "outcome_unknown")
              .setAll(
                  new ApiException(
                          410,
                          "outcome_unknown",
                          "issued_at precedes the oldest retained outcome; look the id up in the journal")
                      .toProblem());
    };
  }

  /** Returns the answer to a submission whose caller the leader found to be revoked. */
  static ObjectNode formatRevoked(String instructionId, Identity caller) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("instruction_id", instructionId)
        .put("outcome", "refused")
        .put("final", false)
        .setAll(ApiException.createRevoked(caller).toProblem());
  }

  public static ObjectNode formatEvent(
      DispatchReply.EventStatus status, DispatchReply.Events reply) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("index", status.index())
            .put("time", formatTime(status.timeMillis()));
    if (status.event() instanceof DispatchEvent.Decision decision) {
      json.put("event", "outcome").put("instruction_id", decision.instructionId());
      if (!decision.caller().isEmpty()) {
        json.put("caller", decision.caller());
      }
    }
    if (status.event() instanceof DispatchEvent.Acceptance acceptance) {
      json.put("outcome", "accepted")
          .put("entry_hash", acceptance.entryHash().toHex())
          .setAll(ScheduleFormatter.formatChange(acceptance.change(), reply.ids()));
    }
    if (reply.unsentIndexes().contains(status.index())) {
      json.put("unsent", true);
    }
    reply.timing().ifPresent(timing -> json.set("timing", formatTiming(timing)));
    switch (status.event()) {
      case DispatchEvent.InstructionAccepted accepted -> {
        json.put("start_at", formatTime(accepted.startMillis()))
            .put("end_at", formatTime(accepted.startMillis() + accepted.durationMillis()))
            .put("peak_power_w", accepted.peakWatts())
            .put(
                "price_per_mwh",
                BigDecimal.valueOf(accepted.price(), InstructionParser.PRICE_SCALE).toPlainString())
            .put("max_shortfall_w", status.maxShortfallWatts());
        json.set(
            "regions", ScheduleFormatter.formatRegions(accepted.getRegionIndexes(), reply.ids()));
        json.setAll(
            ScheduleFormatter.formatState(status.spans(), accepted.getSpan().endMillis(), reply));
        json.set("delivery", formatDelivery(status.delivery()));
      }
      case DispatchEvent.CancellationAccepted accepted ->
          json.put("cancel", accepted.targetId())
              .put("start_at", formatTime(status.timeMillis()))
              .put("end_at", formatTime(status.timeMillis()))
              .set(
                  "regions",
                  ScheduleFormatter.formatRegions(accepted.regionIndexes(), reply.ids()));
      case DispatchEvent.InstructionRefused refused -> {
        putRefusal(
            json.put("detail", refused.detail()), refused.reason(), refused.availableWatts());
        Refusal.parseRegionIds(refused.detail())
            .forEach(regionId -> json.withArrayProperty("regions").add(regionId));
      }
      case DispatchEvent.SealIncomplete seal -> {
        json.put("event", "seal_incomplete")
            .put("seal", seal.sealNumber())
            .put("first_period", seal.firstPeriod())
            .put("last_period", seal.lastPeriod());
        Arrays.stream(seal.missingShards()).forEach(json.putArray("missing_shards")::add);
      }
      // Only its booking events are listed.
      case DispatchEvent.BookingsAtRisk _ -> {}
      case DispatchEvent.DeclarationsChanged change ->
          ScheduleFormatter.putSpan(json.put("event", "declarations_changed"), change.span())
              .set(
                  "regions",
                  ScheduleFormatter.formatRegions(
                      BitSet.valueOf(change.regionBitmap()).stream().toArray(), reply.ids()));
      case DispatchEvent.RestrictionsChanged change ->
          RestrictionRoutes.putEvent(json, change, status.timeMillis());
      case DispatchEvent.InstructionsUnsent(var instructions) ->
          putInstructions(json.put("event", "unsent"), instructions, reply.ids());
      case DispatchEvent.InstructionsUnconfirmed(var instructions) ->
          putInstructions(json.put("event", "unconfirmed"), instructions, reply.ids());
      case DispatchEvent.InstructionsPartlyUnsent(var instructions) ->
          putInstructions(json.put("event", "partly_unsent"), instructions, reply.ids());
      case DispatchEvent.StatementPublished(StatementDigest statement) ->
          json.put("event", "statement")
              .put("period", statement.period())
              .put("revision", statement.revision())
              .put("sha256", statement.digest().toHex());
    }
    return json;
  }

  private static ObjectNode formatTiming(InstructionTiming timing) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("queue_us", timing.queueMicros())
            .put("split_us", timing.splitMicros())
            .put("commit_us", timing.commitMicros())
            .put("barrier_us", timing.barrierMicros());
    timing.barrierHolder().ifPresent(holder -> putHolder(json.putObject("barrier_holder"), holder));
    return json;
  }

  private static void putHolder(ObjectNode json, InstructionTiming.BarrierHolder holder) {
    json.put("gateway", holder.gateway());
    if (!holder.regionId().isEmpty()) {
      json.put("region_id", holder.regionId());
    }
    if (holder.linkClass() != 0) {
      json.put("link_class", holder.linkClass());
    }
  }

  static String formatTime(long unixMillis) {
    return Instant.ofEpochMilli(unixMillis).toString();
  }

  private static void putInstructions(
      ObjectNode json, List<DispatchEvent.UnsentInstruction> instructions, IdTable ids) {
    ArrayNode elements = json.putArray("instructions");
    for (DispatchEvent.UnsentInstruction instruction : instructions) {
      ObjectNode element =
          elements
              .addObject()
              .put("instruction_id", instruction.instructionId())
              .put("instruction_index", instruction.index());
      for (int regionIndex : instruction.regionIndexes()) {
        element.withArrayProperty("regions").add(ids.getRegionId(regionIndex));
      }
    }
  }

  private static void putRefusal(ObjectNode json, RefusalReason reason, long availableWatts) {
    json.put("outcome", "refused").put("final", reason.isFinal()).put("reason", reason.getLabel());
    if (reason == RefusalReason.INSUFFICIENT_CAPACITY) {
      json.put("available_w", availableWatts);
    }
  }

  private static int getHttpStatus(RefusalReason reason) {
    return switch (reason) {
      case INVALID -> 400;
      case ID_CONFLICT, OUT_OF_ORDER, PREDECESSOR_MISSING -> 409;
      case INSUFFICIENT_CAPACITY,
          UNKNOWN_REGION,
          UNKNOWN_INSTRUCTION,
          UNSUPPORTED_BY_RULESET,
          EXPIRED,
          ISSUED_IN_FUTURE,
          MISSING_PRICES,
          TOO_MANY_SETPOINTS,
          TOO_MANY_UNEXPIRED ->
          422;
      case NO_QUORUM, OVERLOADED -> 503;
    };
  }

  static ObjectNode formatDelivery(DeliveryCounts delivery) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("applied", delivery.applied())
        .put("superseded", delivery.superseded())
        .put("undelivered", delivery.undelivered())
        .put("unconfirmed", delivery.unconfirmed())
        .put("idle", delivery.idle())
        .put("continued", delivery.continued())
        .put("pending", delivery.pending());
  }
}
