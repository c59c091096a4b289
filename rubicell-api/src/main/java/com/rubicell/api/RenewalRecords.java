package com.rubicell.api;

import com.rubicell.security.CertificateSummary;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The latest certificate that this node has renewed for each device, as one file each. */
record RenewalRecords(Path directory) {
  void addCertificate(CertificateSummary certificate) throws IOException {
    PrivateFiles.write(
        directory.resolve(certificate.identity() + ".csv"),
        String.join(",", certificate.formatFields()) + "\n");
  }

  byte[] readCsv() throws IOException {
    var text = new StringBuilder(CertificateSummary.CSV_HEADER + "\n");
    try (var files = Files.newDirectoryStream(directory, "*.csv")) {
      for (Path file : files) {
        text.append(Files.readString(file));
      }
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
