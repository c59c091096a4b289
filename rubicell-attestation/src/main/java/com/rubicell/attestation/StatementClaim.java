package com.rubicell.attestation;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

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

  /** Returns the in-toto Statement v1, with members in the order of RFC 8785. */
  public byte[] encodePayload() {
    return String.format(
            Locale.ROOT,
            """
        {"_type":"https://in-toto.io/Statement/v1",\
        "predicate":{"cluster_id":"%s","period":"%s","range_hash":"%s","revision":"%s",\
        "ruleset_digest":"%s","seal_hash":"%s","seal_number":"%s"},"predicateType":"%s",\
        "subject":[{"digest":{"sha256":"%s"},"name":"statement.json"}]}\
        """,
            new String(JsonStringEncoder.getInstance().quoteAsString(clusterId)),
            period,
            rangeHash,
            revision,
            rulesetDigest,
            sealHash,
            sealNumber,
            PREDICATE_TYPE,
            statementDigest)
        .getBytes(StandardCharsets.UTF_8);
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
