package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import com.rubicell.verifier.replay.Version1Files;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Continues from the state files of format version 1. {@code golden/store-1.zip} is never
 * regenerated: it has those files for the first seals of {@link AgedJournals}, and the digests that
 * the first release computed for all of them.
 */
class StoreUpgradeTest {
  private static final int STORED_SEAL_COUNT = 34;
  private static final int SEAL_COUNT = 100;

  @Test
  void correctsOldPeriodsToTheBytesOfTheFirstRelease(@TempDir Path directory) throws IOException {
    Path store = directory.resolve("store");
    var settler = new SyntheticSettler(store, 1);
    var journals = new AgedJournals(settler::appendEntry);
    var statements = new ArrayList<SettledStatement>();
    for (int sealNumber = 1; sealNumber <= SEAL_COUNT; sealNumber++) {
      journals.writeNextSeal();
      statements.addAll(settler.settleNewSeals());
      if (sealNumber == STORED_SEAL_COUNT) {
        replaceDerivedFiles(store);
      }
    }
    journals.writeNextSeal();
    Path lastCorrection = settler.writeBundle(settler.settleNewSeals().getLast(), directory);

    assertEquals(
        Files.readAllLines(store.resolve("statement-digests.txt")),
        statements.stream().map(settled -> settled.claim().statementDigest().toHex()).toList());
    assertTrue(Files.exists(lastCorrection.resolve(SealFiles.getChainPath(96))));
    for (SettledStatement settled : statements) {
      if (settled.claim().period() == AgedJournals.FIRST_PERIOD) {
        settler.writeBundle(settled, directory.resolve("bundles"));
      }
    }
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(
              directory.resolve("bundles"),
              lastCorrection,
              "--trust",
              BundleSigner.writeTrustFile(directory))
          .assertResult(0, "11 statements");
    }
  }

  @Test
  void recomputesTheFilesOfTheFirstRelease(@TempDir Path directory) throws IOException {
    Path store = directory.resolve("store");
    var settler = new SyntheticSettler(store, 1);
    var journals = new AgedJournals(settler::appendEntry);
    var statements = new ArrayList<SettledStatement>();
    for (int sealNumber = 1; sealNumber <= STORED_SEAL_COUNT; sealNumber++) {
      journals.writeNextSeal();
      statements.addAll(settler.settleNewSeals());
    }
    replaceDerivedFiles(store);

    Path output = directory.resolve("output");
    Version1Files files = new StoreSettlement(output, store::resolve, 1).openVersion1Files();
    var paths = new ArrayList<String>();
    for (int sealNumber = 1; sealNumber <= STORED_SEAL_COUNT; sealNumber++) {
      paths.addAll(files.writeSealFiles(sealNumber));
    }
    for (SettledStatement settled : statements) {
      if (settled.claim().period() == AgedJournals.FIRST_PERIOD) {
        paths.addAll(
            files.writeRevisionFiles(settled.claim().sealNumber(), AgedJournals.FIRST_PERIOD));
      }
    }

    assertEquals(2 * STORED_SEAL_COUNT + 4 * 3, paths.size());
    for (String path : paths) {
      assertEquals(-1, Files.mismatch(store.resolve(path), output.resolve(path)), path);
    }
  }

  private static void replaceDerivedFiles(Path store) throws IOException {
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file :
          files
              .filter(
                  path -> path.toString().matches(".*(state|(registry|chain).entries|csv|json)"))
              .toList()) {
        Files.delete(file);
      }
    }
    try (FileSystem archive = FileSystems.newFileSystem(Path.of("golden/store-1.zip"));
        Stream<Path> files = Files.walk(archive.getPath(""))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, store.resolve(file.toString()));
      }
    }
  }
}
