package com.rubicell.attestation;

import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Parses one trust file: {@code name: value} lines, each group followed by its PEM block. */
final class TrustFileParser {
  private static final List<String> FILE_FIELDS = List.of("cluster", "threshold", "threshold-from");
  private static final List<String> KEY_FIELDS = List.of("signer", "first-seal", "last-seal");
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Unicode white space that {@link String#strip} keeps. Mail programs insert no-break spaces. */
  private static final String UNSTRIPPED_WHITESPACE = "[\\u0085\\u00A0\\u2007\\u202F]";

  private final Map<String, String> fileFields = new TreeMap<>();
  private final Map<String, String> keyFields = new TreeMap<>();
  private final List<TrustedKey> keys = new ArrayList<>();
  private final StringBuilder pemBlock = new StringBuilder();

  TrustFile parseText(String text) {
    List<String> lines =
        text.replace(BYTE_ORDER_MARK, "").replaceAll(UNSTRIPPED_WHITESPACE, " ").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      try {
        parseLine(lines.get(index).strip());
      } catch (AttestationException | IllegalArgumentException e) {
        throw new AttestationException("line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    if (!pemBlock.isEmpty() || !keyFields.isEmpty()) {
      throw new AttestationException("the last signer has no complete PUBLIC KEY block");
    }
    String clusterId = requireField(fileFields, "cluster");
    return new TrustFile(
        clusterId,
        parseThreshold(requireField(fileFields, "threshold")),
        parseLaterThresholds(),
        keys);
  }

  private int parseThreshold(String text) {
    long threshold = TextEncodings.parseDecimal("threshold", text);
    if (threshold > keys.size()) {
      throw new AttestationException(
          "threshold " + threshold + " exceeds the number of keys, " + keys.size());
    }
    return (int) threshold;
  }

  private SortedMap<Long, Integer> parseLaterThresholds() {
    var thresholds = new TreeMap<Long, Integer>();
    String text = fileFields.get("threshold-from");
    for (String step : text == null ? new String[0] : text.split(" +", -1)) {
      String[] parts = step.split(":", -1);
      long firstSeal = TextEncodings.parseDecimal("threshold-from", parts[0]);
      if (parts.length != 2 || thresholds.ceilingKey(firstSeal) != null) {
        throw new AttestationException(
            "threshold-from must be SEAL:THRESHOLD pairs with ascending seals, but was "
                + TextEncodings.quoteText(step));
      }
      thresholds.put(firstSeal, parseThreshold(parts[1]));
    }
    return thresholds;
  }

  private void parseLine(String line) {
    if (!pemBlock.isEmpty() || line.startsWith("-----BEGIN ")) {
      pemBlock.append(line).append('\n');
      if (line.startsWith("-----END ")) {
        addKey();
      }
    } else if (!line.isEmpty() && !line.startsWith("#")) {
      parseField(line);
    }
  }

  private void parseField(String line) {
    int colonIndex = line.indexOf(':');
    String name = colonIndex < 0 ? "" : line.substring(0, colonIndex).strip();
    if (!FILE_FIELDS.contains(name) && !KEY_FIELDS.contains(name)) {
      throw new AttestationException(
          "expected one of the fields "
              + FILE_FIELDS
              + " or "
              + KEY_FIELDS
              + ", but found "
              + TextEncodings.quoteText(line));
    }
    Map<String, String> fields = FILE_FIELDS.contains(name) ? fileFields : keyFields;
    if (fields.put(name, line.substring(colonIndex + 1).strip()) != null) {
      throw new AttestationException("field " + name + " appears twice");
    }
  }

  private void addKey() {
    keys.add(
        new TrustedKey(
            NodeId.parse(requireField(keyFields, "signer")),
            VerificationKey.parsePem(pemBlock.toString()),
            parseSealField("first-seal", 0),
            parseSealField("last-seal", TrustedKey.UNBOUNDED)));
    keyFields.clear();
    pemBlock.setLength(0);
  }

  private long parseSealField(String name, long defaultValue) {
    String value = keyFields.get(name);
    return value == null ? defaultValue : TextEncodings.parseDecimal(name, value);
  }

  private static String requireField(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw new AttestationException("field " + name + " is missing");
    }
    return value;
  }
}
