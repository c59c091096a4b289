package com.rubicell.attestation;

import com.rubicell.attestation.SignedCheckpoint.NoteSignature;
import com.rubicell.protocol.Digest;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.Arrays;

/** A named Ed25519 key of the C2SP signed note format. */
public record NoteKey(String name, Type type, VerificationKey key) {
  static final int KEY_ID_BYTES = 4;

  private static final Pattern VERIFIER_KEY = Pattern.compile("([^+\\s]+)\\+[0-9a-f]{8}\\+(\\S+)");

  /** What the key signs. */
  public enum Type {
    /** The text of a note. */
    LOG(0x01),
    /** A timestamp and the text of a note, as C2SP tlog-cosignature defines. */
    COSIGNATURE(0x04);

    private final byte identifier;

    Type(int identifier) {
      this.identifier = (byte) identifier;
    }
  }

  /** Parses the verifier key of a witness or of another audit. */
  public static NoteKey parseCosignerKey(String text) {
    Matcher matcher = VERIFIER_KEY.matcher(text.strip());
    if (!matcher.matches()) {
      throw new AttestationException(
          "expected a verifier key as NAME+KEY_ID+BASE64, but found "
              + TextEncodings.quoteText(text));
    }
    String name = matcher.group(1);
    byte[] bytes = TextEncodings.decodeBase64("the key of " + name, matcher.group(2));
    if (bytes.length != 33 || bytes[0] != Type.COSIGNATURE.identifier) {
      throw new AttestationException(
          "the key of "
              + name
              + " must be an Ed25519 cosignature key, of type 4 and 33 bytes, but has type "
              + bytes[0]
              + " and "
              + bytes.length
              + " bytes");
    }
    var key =
        new NoteKey(
            name, Type.COSIGNATURE, VerificationKey.fromBytes(Arrays.copyOfRange(bytes, 1, 33)));
    if (!key.toString().equals(text.strip())) {
      throw new AttestationException(
          "the key id of " + name + " does not match its name and key; expected " + key);
    }
    return key;
  }

  /** Signs {@code text}. A key of type {@link Type#LOG} ignores {@code epochSecond}. */
  public NoteSignature signText(SigningKey signingKey, String text, long epochSecond) {
    byte[] timestamp =
        type == Type.LOG ? new byte[0] : ByteBuffer.allocate(8).putLong(epochSecond).array();
    return createLine(
        Arrays.concatenate(timestamp, signingKey.signMessage(encodeMessage(text, timestamp))));
  }

  /** Returns the first of {@code lines} that is this key's valid signature of {@code text}. */
  public Optional<NoteSignature> findSignature(String text, Iterable<NoteSignature> lines) {
    int signatureOffset = KEY_ID_BYTES + (type == Type.LOG ? 0 : Long.BYTES);
    for (NoteSignature line : lines) {
      if (line.keyName().equals(name)) {
        byte[] bytes = TextEncodings.decodeBase64("signature of " + name, line.value());
        if (bytes.length > signatureOffset
            && Arrays.areEqual(Arrays.copyOf(bytes, KEY_ID_BYTES), computeKeyId())
            && key.verifySignature(
                encodeMessage(text, Arrays.copyOfRange(bytes, KEY_ID_BYTES, signatureOffset)),
                Arrays.copyOfRange(bytes, signatureOffset, bytes.length))) {
          return Optional.of(line);
        }
      }
    }
    return Optional.empty();
  }

  NoteSignature createLine(byte[] signature) {
    return new NoteSignature(
        name, TextEncodings.encodeBase64(Arrays.concatenate(computeKeyId(), signature)));
  }

  /** Returns the verifier key, with which other parties configure this key. */
  @Override
  public String toString() {
    return name
        + "+"
        + HexFormat.of().formatHex(computeKeyId())
        + "+"
        + TextEncodings.encodeBase64(encodeTypedKey());
  }

  private byte[] encodeMessage(String text, byte[] timestamp) {
    String header =
        type == Type.LOG
            ? ""
            : "cosignature/v1\ntime "
                + Long.toUnsignedString(ByteBuffer.wrap(timestamp).getLong())
                + "\n";
    return (header + text).getBytes(StandardCharsets.UTF_8);
  }

  private byte[] encodeTypedKey() {
    return Arrays.prepend(key.toBytes(), type.identifier);
  }

  private byte[] computeKeyId() {
    byte[] input =
        Arrays.concatenate((name + "\n").getBytes(StandardCharsets.UTF_8), encodeTypedKey());
    return Arrays.copyOf(Digest.compute(input).toBytes(), KEY_ID_BYTES);
  }
}
