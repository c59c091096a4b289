package com.rubicell.attestation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.util.Arrays;

/** A DSSE envelope: one {@link StatementClaim} and the signatures of the settlers that made it. */
public record Attestation(StatementClaim claim, List<byte[]> signatures) {
  /** The name of the envelope in a bundle. */
  public static final String FILE_NAME = "attestation.json";

  /** Bounds the verification time of an untrusted envelope or checkpoint. */
  static final int MAX_SIGNATURE_COUNT = 64;

  private static final String PAYLOAD_TYPE = "application/vnd.in-toto+json";

  public Attestation {
    requireBoundedSignatureCount(signatures.size());
    signatures = List.copyOf(signatures);
  }

  /** Returns the bytes that a settler signs: the DSSE pre-authentication encoding. */
  public static byte[] encodeSignedMessage(StatementClaim claim) {
    byte[] payload = claim.encodePayload();
    String prefix =
        "DSSEv1 " + PAYLOAD_TYPE.length() + " " + PAYLOAD_TYPE + " " + payload.length + " ";
    return Arrays.concatenate(prefix.getBytes(StandardCharsets.UTF_8), payload);
  }

  /** Decodes an envelope without verifying it. A {@code keyid} is unauthenticated and ignored. */
  public static Attestation decodeEnvelope(byte[] envelope) {
    JsonNode json = JsonFields.parseJson(envelope);
    JsonFields.requireText(json, "payloadType", PAYLOAD_TYPE);
    if (!json.path("signatures").isArray()) {
      throw new AttestationException("field signatures is missing or is not an array");
    }
    var signatures = new ArrayList<byte[]>();
    for (JsonNode signature : json.path("signatures")) {
      signatures.add(TextEncodings.decodeBase64("sig", JsonFields.getText(signature, "sig")));
    }
    byte[] payload = TextEncodings.decodeBase64("payload", JsonFields.getText(json, "payload"));
    return new Attestation(StatementClaim.decodePayload(payload), signatures);
  }

  public byte[] encodeEnvelope() {
    ObjectNode envelope =
        JsonFields.createObject()
            .put("payload", TextEncodings.encodeBase64(claim.encodePayload()))
            .put("payloadType", PAYLOAD_TYPE);
    ArrayNode signatureArray = envelope.putArray("signatures");
    for (byte[] signature : signatures) {
      signatureArray.addObject().put("sig", TextEncodings.encodeBase64(signature));
    }
    return JsonFields.encodeJson(envelope);
  }

  /** Throws unless a quorum of the settlers in {@code trustFile} signed the claim. */
  public void verifyQuorum(TrustFile trustFile) {
    if (!claim.clusterId().equals(trustFile.clusterId())) {
      throw new AttestationException(
          "cluster_id is "
              + TextEncodings.quoteText(claim.clusterId())
              + ", but the trust file is for cluster "
              + trustFile.clusterId());
    }
    byte[] message = encodeSignedMessage(claim);
    trustFile.requireQuorum(
        claim.sealNumber(),
        key -> signatures.stream().anyMatch(bytes -> key.key().verifySignature(message, bytes)));
  }

  static void requireBoundedSignatureCount(int signatureCount) {
    if (signatureCount > MAX_SIGNATURE_COUNT) {
      throw new AttestationException(
          "expected at most " + MAX_SIGNATURE_COUNT + " signatures, but found " + signatureCount);
    }
  }
}
