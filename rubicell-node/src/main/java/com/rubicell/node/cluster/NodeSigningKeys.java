package com.rubicell.node.cluster;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.PrivateFiles;
import com.rubicell.settler.signing.KeyDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Provides the signing keys of settlers and api nodes. */
public final class NodeSigningKeys {
  private static final String NEXT_KEY_FILE = "signing-key-next.pem";

  private final ClusterDirectory cluster;
  private final long firstSettlerSeal;
  private TrustFile trustFile;

  public NodeSigningKeys(ClusterDirectory cluster) throws IOException {
    this(cluster, 0);
  }

  /** The key of a new settler is trusted from {@code firstSettlerSeal}. */
  NodeSigningKeys(ClusterDirectory cluster, long firstSettlerSeal) throws IOException {
    this.cluster = cluster;
    this.firstSettlerSeal = firstSettlerSeal;
    ClusterSettings settings = cluster.configuration().getSettings();
    trustFile =
        Files.exists(cluster.getTrustFile())
            ? TrustFile.parse(Files.readString(cluster.getTrustFile()))
            : new TrustFile(settings.clusterId(), settings.settlerCount() / 2 + 1, List.of());
  }

  /**
   * A node that moves keeps its keys, so that auditors' trust files stay valid. Each comes from any
   * of {@code formerDirectories}, because a rotation after an edit of the hosts writes only to the
   * new one.
   */
  void writeKeys(NodeId node, List<Path> formerDirectories) throws IOException {
    List<TrustedKey> nodeKeys =
        trustFile.keys().stream().filter(key -> key.signer().equals(node)).toList();
    Path outputDirectory = cluster.getNodeDirectory(node);
    if (!nodeKeys.isEmpty()) {
      Map<String, SigningKey> files = selectKeyFiles(nodeKeys, formerDirectories);
      for (Map.Entry<String, SigningKey> file : files.entrySet()) {
        PrivateFiles.write(outputDirectory.resolve(file.getKey()), file.getValue().toPem());
      }
      if (files.values().stream()
          .anyMatch(key -> key.getVerificationKey().equals(nodeKeys.getLast().key()))) {
        return;
      }
      if (node.role() == NodeRole.SETTLER) {
        throw new IOException(
            cluster.root()
                + " lacks the newest signing key of "
                + node
                + "; copy its signing-key*.pem files to "
                + outputDirectory
                + " or run 'rubicell statement rotate-key', and repeat the update");
      }
    }
    addKey(node, SigningKey.FILE_NAME);
  }

  /**
   * An api node's successive keys share their file names, so a name gets the newest key that has
   * had it. A key stops being the next one once it or a later one has been activated.
   */
  private static Map<String, SigningKey> selectKeyFiles(
      List<TrustedKey> nodeKeys, List<Path> directories) throws IOException {
    var candidates = new ArrayList<Map.Entry<String, SigningKey>>();
    for (Path directory : directories) {
      candidates.addAll(KeyDirectory.readSigningKeys(directory).entrySet());
    }
    candidates.sort(Comparator.comparing(file -> !file.getKey().equals(NEXT_KEY_FILE)));
    var files = new TreeMap<String, SigningKey>();
    for (TrustedKey trusted : nodeKeys) {
      for (Map.Entry<String, SigningKey> file : candidates) {
        if (file.getValue().getVerificationKey().equals(trusted.key())) {
          files.remove(NEXT_KEY_FILE);
          files.put(file.getKey(), file.getValue());
        }
      }
    }
    return files;
  }

  /** Adds a key to the trust file, with which the api node does not sign yet. */
  public void addReceiptKey(NodeId node) throws IOException {
    addKey(node, NEXT_KEY_FILE);
  }

  /** Returns the public key with which an api node signs, in hexadecimal. */
  public static Optional<String> findReceiptKey(ClusterDirectory cluster, NodeId node)
      throws IOException {
    return Optional.ofNullable(
            KeyDirectory.readSigningKeys(cluster.getNodeDirectory(node)).get(SigningKey.FILE_NAME))
        .map(key -> HexFormat.of().formatHex(key.getVerificationKey().toBytes()));
  }

  /** Throws {@link IllegalArgumentException} unless {@link #addReceiptKey} has been called. */
  public void requireNextReceiptKey(NodeId node) throws IOException {
    SigningKey key =
        KeyDirectory.readSigningKeys(cluster.getNodeDirectory(node)).get(NEXT_KEY_FILE);
    if (key == null
        || !trustFile.keys().contains(TrustedKey.createUnbounded(node, key.getVerificationKey()))) {
      throw new IllegalArgumentException(
          node + " has no new key in the trust file; run the command without --activate first");
    }
  }

  public void activateReceiptKey(NodeId node) throws IOException {
    requireNextReceiptKey(node);
    Path nextFile = cluster.getNodeDirectory(node).resolve(NEXT_KEY_FILE);
    Files.move(
        nextFile, nextFile.resolveSibling(SigningKey.FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  private void addKey(NodeId node, String fileName) throws IOException {
    SigningKey key = SigningKey.generate(new SecureRandom());
    PrivateFiles.write(cluster.getNodeDirectory(node).resolve(fileName), key.toPem());
    var keys = new ArrayList<>(trustFile.keys());
    long firstSeal = node.role() == NodeRole.SETTLER ? firstSettlerSeal : 0;
    keys.add(new TrustedKey(node, key.getVerificationKey(), firstSeal, TrustedKey.UNBOUNDED));
    trustFile = trustFile.withKeys(keys);
    cluster.writeTrustFile(trustFile);
  }
}
