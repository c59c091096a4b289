package com.rubicell.api;

import com.rubicell.security.AuthorityNames;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.PredecessorExtension;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest certificate that this node has renewed for each device. A hash of the identity selects
 * its file. Earlier releases wrote one file for each device, which takes 8 GB for 2,000,000.
 */
record RenewalRecords(Path directory) {
  /** A renewal rewrites one file, which has 60 KB at 2,000,000 devices. */
  private static final int FILE_COUNT = 4096;

  synchronized void addCertificate(CertificateSummary certificate) throws IOException {
    String identity = certificate.identity().toString();
    Path file = directory.resolve(Math.floorMod(identity.hashCode(), FILE_COUNT) + ".csv");
    var rows = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
    rows.removeIf(row -> row.startsWith(identity + ","));
    rows.add(
        String.join(",", certificate.formatFields())
            + ","
            + PredecessorExtension.formatSuffixes(certificate.predecessorSuffixes()));
    PrivateFiles.write(file, String.join("\n", rows) + "\n");
    Files.deleteIfExists(directory.resolve(identity + ".csv"));
  }

  byte[] readCsv() throws IOException {
    var text = new StringBuilder(RenewalServer.RECORDS_HEADER + "\n");
    try (var files = Files.newDirectoryStream(directory, "*.csv")) {
      for (Path file : files) {
        try {
          String rows = Files.readString(file);
          // The row of an earlier release ends with the expiry time.
          text.append(
              rows.endsWith("Z\n")
                  ? rows.strip() + "," + AuthorityNames.FIRST_RENEWAL_NAME + "\n"
                  : rows);
        } catch (NoSuchFileException _) {
          // A concurrent renewal has replaced that row.
        }
      }
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
