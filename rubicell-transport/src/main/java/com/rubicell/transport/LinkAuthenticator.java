package com.rubicell.transport;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.security.Revocations;
import io.netty.buffer.ByteBuf;
import java.time.Instant;
import java.util.Optional;

/** Decides whether a peer may have a link with this node. Thread-safe. */
final class LinkAuthenticator {
  private final NodeId localNode;
  private final ClusterSettings settings;
  private final Revocations revocations;
  private final Installations installations;
  private final EpochFence fence;
  private volatile boolean isDiskBlank;

  LinkAuthenticator(
      NodeId localNode,
      ClusterSettings settings,
      Revocations revocations,
      Installations installations,
      EpochFence fence) {
    this.localNode = localNode;
    this.settings = settings;
    this.revocations = revocations;
    this.installations = installations;
    this.fence = fence;
  }

  LinkHello createHello(NodeId peer, Lane lane) {
    return new LinkHello(
        FormatVersion.COMMON,
        FormatVersion.LATEST,
        settings.clusterId(),
        settings.epoch(),
        localNode,
        installations.getTimeMillis(localNode),
        peer,
        installations.getTimeMillis(peer),
        lane);
  }

  /** Decodes a hello, and throws {@link FormatException} unless it is meant for this node. */
  LinkHello decodeHello(ByteBuf frame) {
    LinkHello hello = LinkHello.decode(frame);
    if (!hello.clusterId().equals(settings.clusterId()) || !hello.destination().equals(localNode)) {

      throw new FormatException(
          "expected clusterId "
              + settings.clusterId()
              + " and destination "
              + localNode
              + ", but got "
              + hello);
    }
    return hello;
  }

  /** Throws {@link FormatException} unless {@code certificate} names {@code peer}. */
  void checkIdentity(NodeId peer, CertificateSummary certificate) {
    if (!certificate.identity().equals(Identity.forNode(peer))) {
      throw new FormatException(
          "expected the certificate of "
              + Identity.forNode(peer)
              + ", but got "
              + certificate.identity());
    }
  }

  /** Returns whether the authority of {@code certificate} is about to be retired. */
  boolean isOutgoing(CertificateSummary certificate) {
    return revocations.isOutgoing(certificate);
  }

  /** Throws {@link FormatException} if {@code certificate} is revoked or has expired. */
  void checkValidity(CertificateSummary certificate) {
    Optional<String> refusal = revocations.findRefusal(certificate, System.currentTimeMillis());
    if (refusal.isPresent()) {
      throw new FormatException(refusal.get());
    }
  }

  /**
   * Records the installation in an authenticated peer's hello, and throws {@link FormatException}
   * if either end of the link has been replaced.
   */
  void checkInstallations(LinkHello hello) {
    installations.recordInstallation(hello.source(), hello.sourceInstallationMillis());
    requireLatest(
        hello.source(),
        hello.sourceInstallationMillis(),
        installations.getTimeMillis(hello.source()));
    requireLatest(
        localNode, installations.getTimeMillis(localNode), hello.destinationInstallationMillis());
  }

  /**
   * Records the answer of {@code peer}, which this node reached at its configured address. Only a
   * replica counts, because its disk fixes its epoch.
   */
  void recordAnswer(NodeId peer, LinkHello hello) {
    if (peer.role() == NodeRole.DISPATCH || peer.role() == NodeRole.METERING) {
      fence.recordEpoch(peer, hello.epoch());
    }
  }

  void setDiskBlank(boolean isDiskBlank) {
    this.isDiskBlank = isDiskBlank;
  }

  /**
   * Throws {@link FormatException} if the answer to {@code hello} would end the peer's epoch,
   * although only this replica's configuration has a later one, as after an abandoned restore.
   */
  void checkAnswer(LinkHello hello) {
    if (isDiskBlank && hasEarlierEpoch(hello)) {
      throw new FormatException(
          localNode
              + " has an empty disk and epoch "
              + settings.epoch()
              + " in cluster.toml, but "
              + hello.source()
              + " has epoch "
              + hello.epoch()
              + "; if that restore was abandoned, follow 'Abandoning a restore' in docs/restore.md");
    }
  }

  boolean hasEarlierEpoch(LinkHello hello) {
    return hello.epoch() < settings.epoch();
  }

  /**
   * Throws {@link FormatException} unless both ends have the same epoch, and no restore is known to
   * have ended it.
   */
  void checkEpoch(LinkHello hello) {
    EpochFence.RestoredReplica replica = fence.findRestoredReplica().orElse(null);
    if (replica != null) {
      throw new FormatException(
          describeMismatch(replica.node(), replica.epoch())
              + ". If that restore was abandoned, delete "
              + fence.getFile()
              + " and restart this node");
    }
    if (hello.epoch() != settings.epoch()) {
      throw new FormatException(describeMismatch(hello.source(), hello.epoch()));
    }
  }

  private String describeMismatch(NodeId peer, int peerEpoch) {
    return localNode
        + " has epoch "
        + settings.epoch()
        + ", but "
        + peer
        + " has epoch "
        + peerEpoch
        + "; stop the node of the earlier epoch, and install its restored directory";
  }

  private static void requireLatest(NodeId node, long timeMillis, long latestTimeMillis) {
    if (timeMillis < latestTimeMillis) {
      throw new FormatException(
          "the installation of "
              + node
              + " from "
              + Instant.ofEpochMilli(timeMillis)
              + " was replaced at "
              + Instant.ofEpochMilli(latestTimeMillis)
              + "; stop the old machine");
    }
  }
}
