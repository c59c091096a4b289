package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.StatementClaim;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fails if a released format or algorithm changes. The archives are never regenerated. */
class GoldenVectorsTest {
  @Test
  void verifiesTheBundlesOfEveryAlgorithmVersion(@TempDir Path directory) throws IOException {
    var bundles = new ArrayList<>(extractGoldenBundles("bundles.zip", directory));
    bundles.addAll(extractGoldenBundles("bundles-2.zip", directory));
    bundles.addAll(extractGoldenBundles("bundles-3.zip", directory));
    bundles.addAll(extractGoldenBundles("bundles-4.zip", directory));
    assertEquals(41, bundles.size());
    var digests = new ArrayList<String>();
    for (Path bundle : bundles) {
      Path trustFile = bundle.getParent().resolveSibling("trusted-keys.pem");
      StatementClaim claim =
          BundleVerifier.forTrustFile(trustFile, 2).verifyBundle(bundle).claims().getLast();
      digests.addAll(List.of(claim.statementDigest().toHex(), claim.rulesetDigest().toHex()));
    }
    List<String> documentedDigests =
        Pattern.compile("[0-9a-f]{64}")
            .matcher(Files.readString(Path.of("../docs/spec/vectors.md")))
            .results()
            .map(MatchResult::group)
            .toList();
    assertEquals(10, documentedDigests.size());
    assertTrue(digests.containsAll(documentedDigests), documentedDigests.toString());
  }

  private static List<Path> extractGoldenBundles(String archiveName, Path directory)
      throws IOException {
    var bundles = new ArrayList<Path>();
    try (FileSystem archive = FileSystems.newFileSystem(Path.of("golden", archiveName));
        Stream<Path> files = Files.walk(archive.getPath(""))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(file.toString());
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
        if (target.endsWith("statement.json")) {
          bundles.add(target.getParent());
        }
      }
    }
    return bundles;
  }
}
