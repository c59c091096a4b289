package com.rubicell.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.NoteKey;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.trust.TrustInputs;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cosigns an audit's newest checkpoint, and serves it as a C2SP witness serves monitors. */
final class CheckpointPublisher implements AutoCloseable {
  private static final Pattern ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");

  private final Path publicDirectory;
  private final SigningKey signingKey;
  private final NoteKey cosignerKey;
  private final Optional<HttpServer> server;

  /** With an empty {@code listenAddress}, it only writes the files. */
  CheckpointPublisher(Path stateDirectory, String listenAddress) throws IOException {
    publicDirectory = Files.createDirectories(stateDirectory.resolve("public")).toAbsolutePath();
    Path keyFile = stateDirectory.resolve("cosigner-key.pem");
    if (!Files.exists(keyFile)) {
      // A temporary file is readable only by its owner.
      Path temporaryFile = Files.createTempFile(stateDirectory, "key", ".tmp");
      StateDirectory.replaceFile(
          keyFile, SigningKey.generate(new SecureRandom()).toPem().getBytes(UTF_8), temporaryFile);
    }
    signingKey = TrustInputs.parseFile(keyFile, SigningKey::parsePem);
    String keyHash = Digest.compute(signingKey.getVerificationKey().toBytes()).toHex();
    cosignerKey =
        new NoteKey(
            "rubicell/audit/" + keyHash.substring(0, 16),
            NoteKey.Type.COSIGNATURE,
            signingKey.getVerificationKey());
    StateDirectory.replaceFile(
        stateDirectory.resolve("cosigner.vkey"), (cosignerKey + "\n").getBytes(UTF_8));
    server = listenAddress.isEmpty() ? Optional.empty() : Optional.of(startServer(listenAddress));
  }

  /** Returns the path of a cluster's checkpoint below a monitoring prefix. */
  static String getCheckpointPath(String clusterId) {
    return Digest.compute(Checkpoint.formatOrigin(clusterId).getBytes(UTF_8)).toHex()
        + "/checkpoint";
  }

  /** The audit must have proved {@code signed} consistent with every earlier checkpoint. */
  void publishCheckpoint(SignedCheckpoint signed) throws IOException {
    Checkpoint checkpoint = signed.checkpoint();
    Path file = publicDirectory.resolve(getCheckpointPath(checkpoint.clusterId()));
    if (!Files.exists(file)
        || CheckpointStore.readCheckpoint(file).checkpoint().treeSize() < checkpoint.treeSize()) {
      var lines = new ArrayList<>(signed.signatures());
      lines.add(
          cosignerKey.signText(
              signingKey, checkpoint.formatBody(), Instant.now().getEpochSecond()));
      Files.createDirectories(file.getParent());
      StateDirectory.replaceFile(
          file, new SignedCheckpoint(checkpoint, lines).format().getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.ifPresent(running -> running.stop(0));
  }

  private HttpServer startServer(String listenAddress) throws IOException {
    Matcher matcher = ADDRESS.matcher(listenAddress);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("--listen must be HOST:PORT, but was " + listenAddress);
    }
    try {
      HttpServer started =
          SimpleFileServer.createFileServer(
              new InetSocketAddress(matcher.group(1), Integer.parseInt(matcher.group(2))),
              publicDirectory,
              SimpleFileServer.OutputLevel.NONE);
      started.setExecutor(Thread::startVirtualThread);
      started.start();
      return started;
    } catch (RuntimeException e) {
      throw new IOException("--listen " + listenAddress + ": " + e.getMessage(), e);
    }
  }
}
