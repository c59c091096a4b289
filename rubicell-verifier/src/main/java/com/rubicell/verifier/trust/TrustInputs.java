package com.rubicell.verifier.trust;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.TrustFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads trust files, checkpoints, proofs and receipts. Every error names the file. */
public final class TrustInputs {
  private static final int MAX_FILE_BYTES = 1 << 20;

  private TrustInputs() {}

  public static TrustFile readTrustFile(Path file) {
    return parseFile(file, TrustFile::parse);
  }

  /** Reads a checkpoint that a quorum of settlers must have signed. */
  public static SignedCheckpoint readCheckpoint(Path file, TrustFile trustFile) {
    return parseFile(
        file,
        text -> {
          SignedCheckpoint signed = SignedCheckpoint.parse(text);
          signed.verifyQuorum(trustFile);
          return signed;
        });
  }

  /** Applies {@code parser} to the content of a UTF-8 file of at most 1 MiB. */
  public static <T> T parseFile(Path file, Function<String, T> parser) {
    return prefixErrors(file.toString(), () -> parser.apply(readText(file)));
  }

  /**
   * Reads a sequence of JSON objects and arrays of them. Each object is a receipt, or an outcome or
   * a batch's answer as the API returns it; errors and outcomes other than {@code accepted} have no
   * receipt and are skipped.
   */
  public static List<Receipt> readReceipts(Path file) {
    var receipts = new ArrayList<Receipt>();
    try (JsonParser parser =
        new ObjectMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .createParser(file.toFile())) {
      while (parser.nextToken() != null) {
        JsonNode value = parser.readValueAsTree();
        String location = file + ", line " + parser.currentLocation().getLineNr();
        JsonNode container = value.has("outcomes") ? value.path("outcomes") : value;
        Iterable<JsonNode> outcomes = container.isArray() ? container : List.of(value);
        for (JsonNode outcome : outcomes) {
          if (outcome.has("outcome")
              ? outcome.path("outcome").asText().equals("accepted")
              : !outcome.has("reason")) {
            JsonNode receipt = outcome.has("receipt") ? outcome.path("receipt") : outcome;
            receipts.add(prefixErrors(location, () -> Receipt.fromJson(receipt)));
          }
        }
      }
    } catch (IOException e) {
      throw new AttestationException(file + ": " + e.getMessage(), e);
    }
    return receipts;
  }

  static <T> T prefixErrors(String prefix, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (AttestationException e) {
      throw new AttestationException(prefix + ": " + e.getMessage(), e);
    }
  }

  private static String readText(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new AttestationException("the file is missing or is not a regular file");
    }
    try {
      long sizeBytes = Files.size(file);
      if (sizeBytes > MAX_FILE_BYTES) {
        throw new AttestationException(
            "expected at most " + MAX_FILE_BYTES + " bytes, but found " + sizeBytes);
      }
      return Files.readString(file);
    } catch (IOException e) {
      throw new AttestationException("cannot be read as UTF-8 text: " + e, e);
    }
  }
}
