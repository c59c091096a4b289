package com.rubicell.attestation;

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
   * @param value the base64 of the four-byte key id followed by the signature
   */
  public record NoteSignature(String keyName, String value) {
    public static NoteSignature create(TrustedKey key, byte[] signature) {
      return createNoteKey(key).createLine(signature);
    }

    public static List<NoteSignature> parseLines(String text) {
      var signatures = new ArrayList<NoteSignature>();
      for (String line : TextEncodings.splitLines(text)) {
        Matcher matcher = SIGNATURE_LINE.matcher(line);
        if (!matcher.matches()) {
          throw new AttestationException(
              "malformed signature line " + TextEncodings.quoteText(line));
        }
        signatures.add(new NoteSignature(matcher.group(1), matcher.group(2)));
      }
      return signatures;
    }

    public String format() {
      return SIGNATURE_PREFIX + keyName + " " + value + "\n";
    }

    /** Returns the signature without its key id. */
    public byte[] decodeSignature() {
      byte[] bytes = TextEncodings.decodeBase64("signature of " + keyName, value);
      return Arrays.copyOfRange(bytes, NoteKey.KEY_ID_BYTES, bytes.length);
    }
  }

  /** Parses a note without verifying it. */
  public static SignedCheckpoint parse(String text) {
    int separatorIndex = text.indexOf("\n\n");
    if (separatorIndex < 0 || !text.endsWith("\n")) {
      throw new AttestationException(
          "expected a checkpoint, an empty line and signature lines, each ending in a line feed");
    }
    List<NoteSignature> signatures = NoteSignature.parseLines(text.substring(separatorIndex + 2));
    return new SignedCheckpoint(
        Checkpoint.parseBody(text.substring(0, separatorIndex + 1)), signatures);
  }

  public String format() {
    var text = new StringBuilder(checkpoint.formatBody()).append('\n');
    for (NoteSignature signature : signatures) {
      text.append(signature.format());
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
    String body = checkpoint.formatBody();
    trustFile.requireQuorum(
        checkpoint.sealNumber(),
        key -> createNoteKey(key).findSignature(body, signatures).isPresent());
  }

  private static NoteKey createNoteKey(TrustedKey key) {
    return new NoteKey(key.signer().toString(), NoteKey.Type.LOG, key.key());
  }
}
