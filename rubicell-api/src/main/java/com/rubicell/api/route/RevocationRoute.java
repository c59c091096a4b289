package com.rubicell.api.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.IdentityRevocation;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.SigningKeyRetirement;
import com.rubicell.security.Identity;
import java.util.List;
import java.util.Locale;

/**
 * Revokes one certificate, an identity's certificates or a signing key, and lists the revocations.
 */
final class RevocationRoute {
  /** A later time would also revoke the certificate that is issued as a replacement. */
  private static final long MAX_CLOCK_LEAD_SECONDS = 60;

  private RevocationRoute() {}

  static void register(ApiRouter router, DispatchAccess access) {
    router.addGet(
        "/v1/revocations?offset",
        ApiRouter.READERS,
        request ->
            access.sendQuery(
                request,
                new DispatchRequest.ListRevocations(
                    (int) request.getLongParameter("offset", 0, 0, Integer.MAX_VALUE)),
                DispatchReply.RevocationKeys.class,
                reply -> {
                  ObjectNode answer = JsonNodeFactory.instance.objectNode();
                  reply.keys().forEach(answer.putArray("revocations")::add);
                  return answer;
                }));
    router.addPost(
        "/v1/revocations",
        ApiRouter.ADMINISTRATORS,
        1024,
        request -> {
          JsonNode body = request.parseJsonBody();
          long localSecond = access.getWallClockMillis() / 1_000;
          if (body.has("identity")
              && body.path("issued_until").asLong(Long.MAX_VALUE)
                  > localSecond + MAX_CLOCK_LEAD_SECONDS) {
            // This node's clock may be wrong, but journal time follows most hosts.
            access.fetchReply(
                request,
                new DispatchRequest.GetFleet(1),
                DispatchReply.FleetStatus.class,
                fleet -> {
                  long journalSecond = fleet.timeMillis() / 1_000;
                  sendRevocation(
                      access,
                      request,
                      body,
                      Math.clamp(
                          localSecond, journalSecond, journalSecond + MAX_CLOCK_LEAD_SECONDS));
                });
          } else {
            sendRevocation(access, request, body, localSecond);
          }
        });
  }

  private static void sendRevocation(
      DispatchAccess access, ApiRequest request, JsonNode body, long nowSecond) {
    String caller = request.getCaller().toString();
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    DispatchEntry entry =
        body.has("identity")
            ? parseIdentity(caller, body, answer, nowSecond)
            : body.has("signing_key")
                ? parseSigningKey(caller, body)
                : parseSerialNumber(caller, body, answer);
    access.sendCommands(
        request,
        List.of(new DispatchRequest.Append(entry)).iterator(),
        answer,
        rejected -> request.sendProblem(DispatchAccess.createRejection(rejected.detail())));
  }

  private static Revocation parseSerialNumber(String caller, JsonNode body, ObjectNode answer) {
    String text = new JsonFields(body, List.of("serial_number")).getText("serial_number");
    String serialNumber = text.toLowerCase(Locale.ROOT).replace(":", "").replaceFirst("^0+", "");
    if (!serialNumber.matches("\\p{XDigit}{32}")) {
      throw ApiException.createInvalid(
          "serial_number must have the 32 hexadecimal digits of this authority's certificates, but was '"
              + Fields.abbreviateText(text)
              + "'");
    }
    answer.put("serial_number", serialNumber);
    return new Revocation(caller, serialNumber);
  }

  private static SigningKeyRetirement parseSigningKey(String caller, JsonNode body) {
    var fields = new JsonFields(body, List.of("signing_key", "first_seal"));
    return new SigningKeyRetirement(
        caller,
        fields.getText("signing_key"),
        fields.getInteger("first_seal", 1, Integer.MAX_VALUE));
  }

  private static IdentityRevocation parseIdentity(
      String caller, JsonNode body, ObjectNode answer, long nowSecond) {
    var fields = new JsonFields(body, List.of("identity", "issued_until"));
    Identity identity = Identity.parse(fields.getText("identity"));
    long second = nowSecond;
    if (body.has("issued_until")) {
      second = fields.getInteger("issued_until", 0, second + MAX_CLOCK_LEAD_SECONDS);
    }
    answer.put("identity", identity.toString()).put("issued_until", second);
    return new IdentityRevocation(caller, identity.role().getLabel(), identity.name(), second);
  }
}
