package com.rubicell.attestation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.protocol.Digest;
import java.util.Arrays;

/**
 * What a settler signs after its own replay. Every component is a function of the sealed journals,
 * so settlers that agree produce identical payload bytes whatever their software version.
 *
 * @param sealNumber the seal that yielded this revision
 * @param sealHash the entry hash of that seal
 * @param statementDigest the SHA-256 of {@code statement.json}
 */
public record StatementClaim(
    String clusterId,
    long period,
    int revision,
    long sealNumber,
    Digest sealHash,
    Digest statementDigest,
    Digest rulesetDigest,
    Digest rangeHash) {
  public static final String PREDICATE_TYPE = "https://rubicell.example/settlement/v1";

  /** Returns the in-toto Statement v1. Members are inserted in the order of RFC 8785. */
  public byte[] encodePayload() {
    ObjectNode payload = JsonFields.createObject().put("_type", "https://in-toto.io/Statement/v1");
    payload
        .putObject("predicate")
        .put("cluster_id", clusterId)
        .put("period", Long.toString(period))
        .put("range_hash", rangeHash.toHex())
        .put("revision", Integer.toString(revision))
        .put("ruleset_digest", rulesetDigest.toHex())
        .put("seal_hash", sealHash.toHex())
        .put("seal_number", Long.toString(sealNumber));
    payload.put("predicateType", PREDICATE_TYPE);
    ObjectNode subject = payload.putArray("subject").addObject();
    subject.putObject("digest").put("sha256", statementDigest.toHex());
    subject.put("name", "statement.json");
    return JsonFields.encodeJson(payload);
  }

  /** Decodes {@code payload}, which must be exactly what {@link #encodePayload} returns. */
  static StatementClaim decodePayload(byte[] payload) {
    JsonNode json = JsonFields.parseJson(payload);
    JsonFields.requireText(json, "predicateType", PREDICATE_TYPE);
    JsonNode predicate = json.path("predicate");
    var claim =
        new StatementClaim(
            JsonFields.getText(predicate, "cluster_id"),
            JsonFields.getDecimal(predicate, "period"),
            (int) JsonFields.getDecimal(predicate, "revision"),
            JsonFields.getDecimal(predicate, "seal_number"),
            JsonFields.getDigest(predicate, "seal_hash"),
            JsonFields.getDigest(json.path("subject").path(0).path("digest"), "sha256"),
            JsonFields.getDigest(predicate, "ruleset_digest"),
            JsonFields.getDigest(predicate, "range_hash"));
    if (!Arrays.equals(claim.encodePayload(), payload)) {
      throw new AttestationException("payload is not the canonical encoding of its fields");
    }
    return claim;
  }
}
