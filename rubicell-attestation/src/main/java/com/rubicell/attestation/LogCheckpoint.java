package com.rubicell.attestation;

import com.rubicell.attestation.SignedCheckpoint.NoteSignature;
import com.rubicell.protocol.Digest;
import java.util.List;

/**
 * A checkpoint in the form that C2SP witnesses accept: one key, whose name is the origin, and no
 * extension line. So each settler key is a log of its own, over the same tree. See
 * journal/forks-between-audits.md.
 */
public record LogCheckpoint(Checkpoint checkpoint, VerificationKey settlerKey) {
  /** Sigsum's witnesses accept only this origin for a key, and others accept any. */
  private static final String ORIGIN_PREFIX = "sigsum.org/v1/tree/";

  /** Returns the key with which a witness is configured. Its name is the log's origin. */
  public static NoteKey createLogKey(VerificationKey settlerKey) {
    return new NoteKey(
        ORIGIN_PREFIX + Digest.compute(settlerKey.toBytes()).toHex(), NoteKey.Type.LOG, settlerKey);
  }

  public String formatBody() {
    return checkpoint.formatTreeHead(createLogKey(settlerKey).name());
  }

  /** Returns the signed note. */
  public String signNote(SigningKey signingKey) {
    return formatNote(createLogKey(settlerKey).signText(signingKey, formatBody(), 0));
  }

  /** Returns {@code note} with only the settler's signature, or throws if it is of another tree. */
  public String verifyNote(String note) {
    String prefix = formatBody() + "\n";
    List<NoteSignature> lines =
        note.startsWith(prefix)
            ? NoteSignature.parseLines(note.substring(prefix.length()))
            : List.of();
    return formatNote(
        createLogKey(settlerKey)
            .findSignature(formatBody(), lines)
            .orElseThrow(
                () ->
                    new AttestationException(
                        "the log checkpoint is not signed for the tree of seal "
                            + checkpoint.sealNumber())));
  }

  private String formatNote(NoteSignature signature) {
    return formatBody() + "\n" + signature.format();
  }
}
