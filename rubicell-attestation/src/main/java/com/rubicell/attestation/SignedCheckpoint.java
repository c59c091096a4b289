package com.rubicell.attestation;

import com.rubicell.protocol.Digest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.Arrays;

/** A {@link Checkpoint} in the C2SP signed note format. */
public record SignedCheckpoint(Checkpoint checkpoint, List<NoteSignature> signatures) {
  /** The name of the checkpoint in a bundle. */
  public static final String FILE_NAME = "checkpoint.txt";

  private static final String SIGNATURE_PREFIX = "\u2014 ";
  private static final Pattern SIGNATURE_LINE = Pattern.compile(SIGNATURE_PREFIX + "(\\S+) (\\S+)");

  public SignedCheckpoint {
    Attestation.requireBoundedSignatureCount(signatures.size());
    signatures = List.copyOf(signatures);
  }

  /**
   * One signature line.
   *
   * @param value the base64 of the four-byte key id followed by the Ed25519 signature
   */
  public record NoteSignature(String keyName, String value) {
    private static final int KEY_ID_BYTES = 4;

    public static NoteSignature create(TrustedKey key, byte[] signature) {
      return new NoteSignature(
          key.signer().toString(),
          TextEncodings.encodeBase64(Arrays.concatenate(computeKeyId(key), signature)));
    }

    /** Returns the signature without its key id. */
    public byte[] decodeSignature() {
      byte[] bytes = TextEncodings.decodeBase64("signature of " + keyName, value);
      return Arrays.copyOfRange(bytes, KEY_ID_BYTES, bytes.length);
    }

    private boolean isValid(TrustedKey key, byte[] message) {
      if (!keyName.equals(key.signer().toString())) {
        return false;
      }
      byte[] bytes = TextEncodings.decodeBase64("signature of " + keyName, value);
      return bytes.length > KEY_ID_BYTES
          && Arrays.areEqual(Arrays.copyOf(bytes, KEY_ID_BYTES), computeKeyId(key))
          && key.key().verifySignature(message, decodeSignature());
    }

    private static byte[] computeKeyId(TrustedKey key) {
      byte[] name = key.signer().toString().getBytes(StandardCharsets.UTF_8);
      byte[] separatorAndAlgorithm = {'\n', 0x01};
      byte[] hashInput = Arrays.concatenate(name, separatorAndAlgorithm, key.key().toBytes());
      return Arrays.copyOf(Digest.compute(hashInput).toBytes(), KEY_ID_BYTES);
    }
  }

  /** Parses a note without verifying it. */
  public static SignedCheckpoint parse(String text) {
    int separatorIndex = text.indexOf("\n\n");
    if (separatorIndex < 0 || !text.endsWith("\n")) {
      throw new AttestationException(
          "expected a checkpoint, an empty line and signature lines, each ending in a line feed");
    }
    var signatures = new ArrayList<NoteSignature>();
    for (String line : TextEncodings.splitLines(text.substring(separatorIndex + 2))) {
      Matcher matcher = SIGNATURE_LINE.matcher(line);
      if (!matcher.matches()) {
        throw new AttestationException("malformed signature line " + TextEncodings.quoteText(line));
      }
      signatures.add(new NoteSignature(matcher.group(1), matcher.group(2)));
    }
    return new SignedCheckpoint(
        Checkpoint.parseBody(text.substring(0, separatorIndex + 1)), signatures);
  }

  public String format() {
    var text = new StringBuilder(checkpoint.formatBody()).append('\n');
    for (NoteSignature signature : signatures) {
      text.append(SIGNATURE_PREFIX + signature.keyName() + " " + signature.value() + "\n");
    }
    return text.toString();
  }

  /** Throws unless a quorum of the settlers in {@code trustFile} signed the checkpoint. */
  public void verifyQuorum(TrustFile trustFile) {
    if (!checkpoint.clusterId().equals(trustFile.clusterId())) {
      throw new AttestationException(
          "the origin names cluster "
              + TextEncodings.quoteText(checkpoint.clusterId())
              + ", but the trust file is for cluster "
              + trustFile.clusterId());
    }
    byte[] message = checkpoint.encodeSignedMessage();
    trustFile.requireQuorum(
        checkpoint.sealNumber(),
        key -> signatures.stream().anyMatch(signature -> signature.isValid(key, message)));
  }
}
