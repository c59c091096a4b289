package com.rubicell.loadtest.bench;

import com.rubicell.attestation.TrustFile;
import java.nio.file.Path;

/** The files of one benchmark run. */
public record RunDirectory(Path root) {
  public Path getCluster() {
    return root.resolve("cluster");
  }

  public Path getWorkload() {
    return root.resolve("workload");
  }

  public Path getHistory() {
    return root.resolve("history");
  }

  public Path getBundles() {
    return root.resolve("bundles");
  }

  public Path getTrustFile() {
    return root.resolve(TrustFile.FILE_NAME);
  }
}
