package com.rubicell.cli;

import com.rubicell.node.cluster.AuthorityRotation;
import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.RotationStep;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Replaces the certificate authorities of a running cluster. */
@Command(name = "authority", description = "Replace the certificate authority, in four steps.")
public final class AuthorityCommand {
  private static final int MAX_LISTED_OBSTACLE_COUNT = 10;

  @Spec private CommandSpec spec = CommandSpec.create();

  static final class StepOptions {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Option(
        names = "--force",
        description = "Go on although 'authority status' lists some, who may then lose access.")
    private boolean isForced;
  }

  @Command(name = "add", description = "Step 1: create new authorities, and trust them too.")
  void addAuthority(
      @Mixin ClusterOption cluster,
      @Option(names = "--renewal-only", description = "Replace only the renewal authority.")
          boolean isRenewalOnly)
      throws IOException {
    try (var _ = cluster.acquireLock()) {
      ClusterDirectory directory = openCluster(cluster, RotationStep.ADD);
      if (isRenewalOnly && !directory.isRenewalEnabled()) {
        throw new IllegalArgumentException("--renewal-only needs 'certificate enable-renewal'");
      }
      new AuthorityRotation(directory)
          .applyStep(RotationStep.ADD, isRenewalOnly, new RevocationList());
    }
    printNextAction("Then run 'rubicell authority move-clients'.");
  }

  @Command(name = "move-clients", description = "Step 2: issue new certificates to clients.")
  void moveClients(
      @Mixin StepOptions options,
      @Option(
              names = "--not-leaked",
              description = "No old key has leaked, so devices may move to the new one by EST.")
          boolean isNotLeaked)
      throws IOException {
    applyStep(RotationStep.MOVE_CLIENTS, options);
    if (isNotLeaked) {
      try (var _ = options.cluster.acquireLock()) {
        new AuthorityRotation(options.cluster.open()).allowRenewalOfOldCertificates();
      }
    }
    printNextAction(
        "Then give each client and device the new ca.pem and a new certificate, and run 'rubicell authority move-nodes'.");
  }

  @Command(name = "move-nodes", description = "Step 3: issue new certificates to the nodes.")
  void moveNodes(@Mixin StepOptions options) throws IOException {
    applyStep(RotationStep.MOVE_NODES, options);
    printNextAction("Then run 'rubicell authority retire'.");
  }

  @Command(name = "retire", description = "Step 4: stop trusting the old authorities.")
  void retireAuthority(@Mixin StepOptions options) throws IOException {
    applyStep(RotationStep.RETIRE, options);
    printNextAction("Then check with 'rubicell authority status', and back the directory up.");
  }

  @Command(
      name = "status",
      description = "List who is not ready for the next step. Exits with 1 if there is anyone.")
  int printStatus(@Mixin ClusterOption cluster) throws IOException {
    var rotation = new AuthorityRotation(openTlsCluster(cluster));
    RotationStep lastStep = rotation.readLastStep();
    List<String> obstacles = rotation.listObstacles();
    PrintWriter output = spec.commandLine().getOut();
    output.println(
        lastStep == RotationStep.RETIRE
            ? "No rotation is in progress."
            : "The next step is " + formatStep(lastStep.getNextStep()) + ".");
    obstacles.forEach(obstacle -> output.append(obstacle).append('\n'));
    output.flush();
    return obstacles.isEmpty() ? 0 : 1;
  }

  private void applyStep(RotationStep step, StepOptions options) throws IOException {
    try (var _ = options.cluster.acquireLock()) {
      ClusterDirectory directory = openCluster(options.cluster, step);
      var rotation = new AuthorityRotation(directory);
      if (!options.isForced && rotation.readLastStep() != step) {
        List<String> obstacles = rotation.listObstacles();
        if (!obstacles.isEmpty()) {
          throw new IOException(
              "nothing was changed, because 'authority status' lists %s who could lose access: %s"
                  .formatted(
                      obstacles.size(),
                      String.join(
                          "; ", obstacles.stream().limit(MAX_LISTED_OBSTACLE_COUNT).toList())));
        }
      }
      if (step == RotationStep.RETIRE) {
        rotation.revokeOutgoingAuthorities();
      }
      rotation.applyStep(
          step, /* isRenewalOnly= */ false, new CertificateInventory(directory).fetchRevocations());
    }
  }

  /** Throws unless {@code step} is the next step, or repeats the last. */
  private static ClusterDirectory openCluster(ClusterOption cluster, RotationStep step)
      throws IOException {
    ClusterDirectory directory = openTlsCluster(cluster);
    var rotation = new AuthorityRotation(directory);
    RotationStep lastStep = rotation.readLastStep();
    if (step == RotationStep.RETIRE && !rotation.isInProgress()) {
      throw new IllegalArgumentException(
          "no rotation is in progress, so no authority was retired; the first step is "
              + formatStep(RotationStep.ADD));
    }
    if (step != lastStep && step != lastStep.getNextStep()) {
      throw new IllegalArgumentException(
          "the next step is " + formatStep(lastStep.getNextStep()) + ", not " + formatStep(step));
    }
    return directory;
  }

  private static ClusterDirectory openTlsCluster(ClusterOption cluster) throws IOException {
    ClusterDirectory directory = cluster.open();
    if (directory.configuration().isPlaintext()) {
      throw new IllegalArgumentException("a plaintext cluster uses no authority");
    }
    return directory;
  }

  private void printNextAction(String action) {
    spec.commandLine().getOut().println("Copy the .pem files of each node to its host. " + action);
  }

  private static String formatStep(RotationStep step) {
    return "'rubicell authority " + step.name().toLowerCase(Locale.ROOT).replace('_', '-') + "'";
  }
}
