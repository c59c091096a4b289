package com.rubicell.attestation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeRole;
import java.nio.charset.StandardCharsets;

/**
 * An api node's signed claim that an accepted instruction is the dispatch journal's entry at {@code
 * index}. It lets the operator prove that a published history omits the instruction.
 *
 * @param signature the Ed25519 signature in base64
 */
public record Receipt(
    String clusterId,
    String instructionId,
    long index,
    Digest entryHash,
    Digest requestDigest,
    String signature) {

  public static Receipt sign(
      String clusterId,
      String instructionId,
      long index,
      Digest entryHash,
      Digest requestDigest,
      SigningKey signingKey) {
    var unsigned = new Receipt(clusterId, instructionId, index, entryHash, requestDigest, "");
    String signature = TextEncodings.encodeBase64(signingKey.signMessage(unsigned.encodeMessage()));
    return new Receipt(clusterId, instructionId, index, entryHash, requestDigest, signature);
  }

  public static Receipt fromJson(JsonNode json) {
    return new Receipt(
        JsonFields.getText(json, "cluster_id"),
        JsonFields.getText(json, "instruction_id"),
        JsonFields.getDecimal(json, "index"),
        JsonFields.getDigest(json, "entry_hash"),
        JsonFields.getDigest(json, "request_digest"),
        JsonFields.getText(json, "signature"));
  }

  public ObjectNode toJson() {
    return JsonFields.createObject()
        .put("cluster_id", clusterId)
        .put("instruction_id", instructionId)
        .put("index", Long.toString(index))
        .put("entry_hash", entryHash.toHex())
        .put("request_digest", requestDigest.toHex())
        .put("signature", signature);
  }

  /** Returns whether an api node of the cluster in {@code trustFile} signed this receipt. */
  public boolean isSignedBy(TrustFile trustFile) {
    byte[] message = encodeMessage();
    byte[] signatureBytes = TextEncodings.decodeBase64("signature", signature);
    return clusterId.equals(trustFile.clusterId())
        && trustFile.keys().stream()
            .filter(key -> key.signer().role() == NodeRole.API)
            .anyMatch(key -> key.key().verifySignature(message, signatureBytes));
  }

  private byte[] encodeMessage() {
    return String.join(
            "\n",
            "rubicell-receipt/1",
            clusterId,
            instructionId,
            Long.toString(index),
            entryHash.toHex(),
            requestDigest.toHex(),
            "")
        .getBytes(StandardCharsets.UTF_8);
  }
}
