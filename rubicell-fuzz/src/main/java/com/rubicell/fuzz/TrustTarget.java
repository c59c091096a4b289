package com.rubicell.fuzz;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.TrustFile;
import com.rubicell.protocol.Digest;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.VectorWriter;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Trust files, attestations, checkpoints, Merkle files and receipts. Whatever parses must keep its
 * content when it is written and parsed again.
 */
final class TrustTarget implements FuzzTarget {
  /** {@code normalizer} parses a text and writes it again. */
  private record Parser(String seed, Function<String, String> normalizer) {}

  private final List<Parser> parsers;

  TrustTarget(Path directory) throws IOException {
    Path bundle = VectorWriter.writeVector("pay-as-instructed", directory).getLast();
    TrustFile trust = TrustInputs.readTrustFile(directory.resolve(TrustFile.FILE_NAME));
    String frontier = Files.readString(bundle.resolve(MerkleFrontier.FILE_NAME));
    parsers =
        List.of(
            new Parser(
                trust.format().replace("signer:", "first-seal: 1\nlast-seal: 9\nsigner:"),
                text -> TrustFile.parse(text).format()),
            new Parser(
                Files.readString(bundle.resolve(Attestation.FILE_NAME)),
                TrustTarget::normalizeEnvelope),
            new Parser(
                Files.readString(bundle.resolve(SignedCheckpoint.FILE_NAME)),
                text -> SignedCheckpoint.parse(text).format()),
            new Parser(frontier, text -> MerkleFrontier.parse(text).format()),
            new Parser(frontier, TrustTarget::normalizeProof),
            new Parser(
                new Receipt(trust.clusterId(), "peak-1", 5, Digest.ZERO, Digest.ZERO, "AAAA")
                    .toJson()
                    .toString(),
                text -> normalizeReceipts(text, directory.resolve("receipts.jsonl"))));
  }

  @Override
  public List<byte[]> createSeeds() {
    return parsers.stream()
        .map(
            parser ->
                Inputs.prependSelector(
                    parsers.indexOf(parser), parser.seed().getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    Function<String, String> normalizer = Inputs.selectElement(input, parsers).normalizer();
    String text;
    try {
      text = normalizer.apply(new String(Inputs.getContent(input), StandardCharsets.UTF_8));
    } catch (AttestationException _) {
      return false;
    }
    Inputs.assertEqual(
        text,
        text.getBytes(StandardCharsets.UTF_8),
        normalizer.apply(text).getBytes(StandardCharsets.UTF_8));
    return true;
  }

  private static String normalizeEnvelope(String text) {
    return new String(
        Attestation.decodeEnvelope(text.getBytes(StandardCharsets.UTF_8)).encodeEnvelope(),
        StandardCharsets.UTF_8);
  }

  private static String normalizeProof(String text) {
    ConsistencyProof proof = ConsistencyProof.parse(text);
    var older = new Checkpoint(BundleSigner.CLUSTER_ID, 6, Digest.ZERO, 1);
    var newer = new Checkpoint(BundleSigner.CLUSTER_ID, 11, Digest.ZERO, 2);
    if (proof.oldSize() == older.treeSize()) {
      Inputs.assertEqual(
          "consistency of unrelated trees", false, proof.verifyConsistency(older, newer));
    }
    return proof.format();
  }

  private static String normalizeReceipts(String text, Path file) {
    try {
      Files.write(file, text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return TrustInputs.readReceipts(file).stream().map(Receipt::toJson).toList().toString();
  }
}
