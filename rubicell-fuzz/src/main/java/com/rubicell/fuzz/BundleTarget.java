package com.rubicell.fuzz;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.TrustFile;
import com.rubicell.vectors.VectorWriter;
import com.rubicell.verifier.BundleVerifier;
import com.rubicell.verifier.bundle.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A signed bundle with one file replaced. It may verify only if that file is unchanged or is a
 * signature or proof file, which has several valid spellings.
 */
final class BundleTarget implements FuzzTarget {
  private static final List<String> SIGNATURE_FILES =
      List.of(Attestation.FILE_NAME, SignedCheckpoint.FILE_NAME, MerkleFrontier.FILE_NAME);

  private final Path bundle;
  private final Path trustFile;
  private final List<Path> files;

  BundleTarget(Path directory) throws IOException {
    bundle = VectorWriter.writeVector("pay-as-instructed", directory).getLast();
    trustFile = directory.resolve(TrustFile.FILE_NAME);
    try (Stream<Path> paths = Files.walk(bundle)) {
      files = paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @Override
  public List<byte[]> createSeeds() throws IOException {
    var seeds = new ArrayList<byte[]>();
    for (Path file : files) {
      seeds.add(Inputs.prependSelector(seeds.size(), Files.readAllBytes(file)));
    }
    return seeds;
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    Path file = Inputs.selectElement(input, files);
    byte[] original = Files.readAllBytes(file);
    Files.write(file, Inputs.getContent(input));
    try {
      BundleVerifier.forTrustFile(trustFile, 1).verifyBundle(bundle);
    } catch (VerificationException | AttestationException _) {
      return false;
    } finally {
      Files.write(file, original);
    }
    if (SIGNATURE_FILES.stream().noneMatch(file::endsWith)) {
      Inputs.assertEqual("accepted " + file, original, Inputs.getContent(input));
    }
    return true;
  }
}
