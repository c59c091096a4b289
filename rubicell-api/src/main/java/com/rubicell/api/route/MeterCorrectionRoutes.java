package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MeterCorrectionList;
import com.rubicell.model.csv.MeterCorrectionCsv;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.protocol.Digest;
import com.rubicell.security.AccessRole;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Proposes, lists, approves and rejects meter corrections. */
public record MeterCorrectionRoutes(DispatchAccess access) {
  private static final String PATH = "/v1/meter-corrections";
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final int MAX_DECISION_BYTES = 1024;

  public void register(ApiRouter router) {
    router.addGet(
        PATH,
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                new DispatchRequest.ListMeterCorrections(Optional.empty()),
                MeterCorrectionList.class,
                list -> {
                  ObjectNode body = JsonNodeFactory.instance.objectNode();
                  ArrayNode items = body.putArray("corrections");
                  list.corrections().forEach(item -> items.add(formatCorrection(item)));
                  return body;
                }));
    router.addGet(
        PATH + "/:id",
        ApiRouter.READERS,
        request -> sendCorrection(request, request.getPathParameter("id")));
    router.addPost(
        PATH + "?correction_id&reason",
        ApiRouter.ADMINISTRATORS,
        MAX_FILE_BYTES,
        this::proposeCorrection);
    router.addPost(
        PATH + "/:id/approve",
        Set.of(AccessRole.OPERATOR),
        MAX_DECISION_BYTES,
        request -> decideCorrection(request, Optional.of(parseDigest(request))));
    router.addPost(
        PATH + "/:id/reject",
        Set.of(AccessRole.OPERATOR, AccessRole.ADMINISTRATOR),
        MAX_DECISION_BYTES,
        request -> decideCorrection(request, Optional.empty()));
  }

  /** Parses on a worker thread, because the HTTP thread also carries instructions. */
  private void proposeCorrection(ApiRequest request) {
    String correctionId = request.findParameter("correction_id").orElse("");
    Fields.requireIdentifier("correction_id", correctionId);
    String reason = request.findParameter("reason").orElse("");
    request
        .getRouting()
        .vertx()
        .executeBlocking(
            () ->
                MeterCorrectionCsv.parseProposal(
                    request.getCaller().toString(),
                    correctionId,
                    reason,
                    "corrections",
                    request.getBody()))
        .onSuccess(proposal -> request.resume(() -> sendChange(request, correctionId, proposal)))
        .onFailure(request.getRouting()::fail);
  }

  private static Digest parseDigest(ApiRequest request) {
    String text = new JsonFields(request.parseJsonBody(), List.of("sha256")).getText("sha256");
    try {
      return Digest.parseHex(text);
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalid("sha256: " + e.getMessage());
    }
  }

  private void decideCorrection(ApiRequest request, Optional<Digest> approvedDigest) {
    String correctionId = request.getPathParameter("id");
    sendChange(
        request,
        correctionId,
        new MeterCorrectionDecision(request.getCaller().toString(), correctionId, approvedDigest));
  }

  private void sendChange(ApiRequest request, String correctionId, DispatchEntry entry) {
    access.fetchResult(
        request,
        new DispatchRequest.Append(entry),
        result -> {
          if (result instanceof DispatchReply.Rejected rejected) {
            throw DispatchAccess.createRejection(rejected.detail());
          }
          sendCorrection(request, correctionId);
        });
  }

  private void sendCorrection(ApiRequest request, String correctionId) {
    Fields.requireIdentifier("correction_id", correctionId);
    access.sendQuery(
        request,
        new DispatchRequest.ListMeterCorrections(Optional.of(correctionId)),
        MeterCorrectionList.class,
        list -> {
          if (list.corrections().isEmpty()) {
            throw new ApiException(404, "not_found", "there is no correction " + correctionId);
          }
          return formatCorrection(list.corrections().getFirst());
        });
  }

  private static ObjectNode formatCorrection(MeterCorrectionList.Item item) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("correction_id", item.correctionId())
            .put("state", item.state().name().toLowerCase(Locale.ROOT))
            .put("sha256", item.digest().toHex())
            .put("proposed_by", item.proposedBy())
            .put("reason", item.reason())
            .put("row_count", item.rowCount());
    if (!item.decidedBy().isEmpty()) {
      json.put("decided_by", item.decidedBy());
    }
    for (MeterCorrectionProposal.Row row : item.rows()) {
      ObjectNode rowJson =
          json.withArrayProperty("rows")
              .addObject()
              .put("battery_id", row.batteryId())
              .put("start_at", Instant.ofEpochSecond(row.startSecond()).toString())
              .put("end_at", Instant.ofEpochSecond(row.endSecond()).toString());
      MeterCorrectionCsv.findScale(row)
          .ifPresentOrElse(
              scale -> rowJson.put("scale", scale.toPlainString()),
              () -> rowJson.put("energy_j", row.offsetJoules()));
    }
    return json;
  }
}
