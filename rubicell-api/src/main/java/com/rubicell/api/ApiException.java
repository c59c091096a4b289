package com.rubicell.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.Identity;
import io.netty.handler.codec.http.HttpResponseStatus;

/** An error that is answered as an RFC 9457 problem. */
public final class ApiException extends RuntimeException {
  private final int status;
  private final String reason;

  /** {@code reason} is a stable snake-case code, and {@code detail} names the field and value. */
  public ApiException(int status, String reason, String detail) {
    super(detail);
    this.status = status;
    this.reason = reason;
  }

  public static ApiException createInvalid(String detail) {
    return new ApiException(400, "invalid", detail);
  }

  public static ApiException createStaleRevocations(NodeId nodeId) {
    return new ApiException(
        503,
        "no_quorum",
        nodeId
            + " has not loaded the revocations from a dispatch leader in the last "
            + RevocationFollower.MAX_CONFIRMATION_AGE.toSeconds()
            + " s");
  }

  public static ApiException createRevoked(Identity caller) {
    return new ApiException(403, "forbidden", "the certificate of " + caller + " is revoked");
  }

  public int getStatus() {
    return status;
  }

  public ObjectNode toProblem() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", "urn:rubicell:problem:" + reason)
        .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
        .put("status", status)
        .put("reason", reason)
        .put("detail", getMessage());
  }
}
