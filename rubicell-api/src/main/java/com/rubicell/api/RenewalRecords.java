package com.rubicell.api;

import com.rubicell.security.AuthorityNames;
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
        String row = Files.readString(file);
        // The rows of earlier releases end with the expiry time.
        text.append(
            row.endsWith("Z\n")
                ? row.strip() + "," + AuthorityNames.FIRST_RENEWAL_NAME + "\n"
                : row);
      }
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
