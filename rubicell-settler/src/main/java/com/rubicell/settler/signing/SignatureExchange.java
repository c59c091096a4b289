package com.rubicell.settler.signing;

import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Collects a quorum of signatures for each result of this settler's replay, on the node thread.
 *
 * <p>A settler signs only what it computed itself, and offers that to its peers until it has a
 * quorum. It ignores an offer for a subject that it has not reached: its own later offer gets the
 * peer's signatures in reply. Memory therefore does not depend on how far a peer is ahead.
 *
 * <p>Its own trust file may be outdated, so its own signature counts only once a peer has returned
 * it.
 *
 * <p>A result is complete only once a majority of the settlers has seen a quorum of its signatures,
 * so any majority includes a settler that knows it may be published. That majority is of all
 * settlers, but the quorum is a majority of those that sign the result's seal. A result that a peer
 * has completed needs only that peer's number of signatures, since it may count one settler fewer.
 */
public final class SignatureExchange {
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A signature that is valid under {@code key}. */
  public record VerifiedSignature(TrustedKey key, byte[] signature) {}

  /** The settler's side of the exchange. */
  public interface Listener {
    /** Returns the result and signatures of {@code subject} if it already has its quorum. */
    Optional<Proposal> findCompletedProposal(SubjectId subject);

    /** Reports that {@code peer} computed another result. Repeats while either side resends. */
    void handleDisagreement(NodeId peer, SubjectId subject, String description);
  }

  private record PendingProposal(
      Proposal proposal,
      Map<NodeId, VerifiedSignature> signatures,
      Map<NodeId, VerifiedSignature> receivedSignatures,
      Set<NodeId> peersWithQuorum,
      Map<NodeId, Integer> completedSignatureCountByPeer,
      Runnable signedListener,
      Consumer<List<VerifiedSignature>> quorumHandler) {}

  private final Environment environment;
  private final List<NodeId> peers;
  private final Supplier<KeyRing> keyRing;
  private final Listener listener;
  private final Map<SubjectId, PendingProposal> pendingProposals = new LinkedHashMap<>();
  private volatile Optional<String> failure = Optional.empty();

  public SignatureExchange(
      Environment environment, List<NodeId> peers, Supplier<KeyRing> keyRing, Listener listener) {
    this.environment = environment;
    this.peers = peers;
    this.keyRing = keyRing;
    this.listener = listener;
    environment.registerHandler(SignatureOffer.class, Set.of(NodeRole.SETTLER), this::handleOffer);
    environment.scheduleRepeating(RESEND_INTERVAL_NANOS, this::resendProposals);
  }

  /** Describes a result that a peer has completed, and that this settler cannot. Thread-safe. */
  public Optional<String> findFailure() {
    return failure;
  }

  private void resendProposals() {
    List.copyOf(pendingProposals.values()).forEach(this::offerProposal);
    failure =
        pendingProposals.values().stream()
            .filter(pending -> !pending.completedSignatureCountByPeer().isEmpty())
            .findFirst()
            .map(
                pending ->
                    pending.completedSignatureCountByPeer().keySet()
                        + " completed "
                        + pending.proposal().subject()
                        + ", but "
                        + TrustFile.FILE_NAME
                        + " accepts only the signatures of "
                        + pending.receivedSignatures().keySet());
  }

  /**
   * Signs {@code proposal}, and calls {@code quorumHandler} once, with signatures in signer order.
   *
   * @param signedListener called at least once before this settler sends a quorum of signatures,
   *     with which a peer may publish
   */
  public void submitProposal(
      Proposal proposal, Runnable signedListener, Consumer<List<VerifiedSignature>> quorumHandler) {
    var pending =
        new PendingProposal(
            proposal,
            new TreeMap<>(),
            new TreeMap<>(),
            new HashSet<>(),
            new TreeMap<>(),
            signedListener,
            quorumHandler);
    pendingProposals.put(proposal.subject(), pending);
    offerProposal(pending);
  }

  public void cancelProposals(Predicate<SubjectId> filter) {
    pendingProposals.keySet().removeIf(filter);
  }

  private void offerProposal(PendingProposal pending) {
    Proposal proposal = pending.proposal();
    // The key for this seal may be installed, or replaced, only after the first attempt.
    keyRing
        .get()
        .findSigningKey(proposal.subject().sealNumber())
        .ifPresent(
            key ->
                addSignature(
                    pending,
                    key.signMessage(proposal.message()),
                    /* isReceived= */ peers.isEmpty()));
    var offer = new SignatureOffer(attachSignatures(pending), false, 0);
    peers.forEach(peer -> environment.send(peer, offer));
    completeIfQuorum(pending);
  }

  private void handleOffer(NodeId peer, SignatureOffer offer) {
    SubjectId subject = offer.proposal().subject();
    PendingProposal pending = pendingProposals.get(subject);
    if (pending == null) {
      listener
          .findCompletedProposal(subject)
          .ifPresent(
              completed ->
                  compareAndReply(
                      peer,
                      offer,
                      mergeSignatures(completed, offer.proposal()),
                      completed.signatures().size()));
    } else {
      if (pending.proposal().hasSameResult(offer.proposal())) {
        offer
            .proposal()
            .signatures()
            .forEach(signature -> addSignature(pending, signature, /* isReceived= */ true));
        if (peers.contains(peer)
            && offer.proposal().signatures().size() >= getQuorumSize(pending)) {
          pending.peersWithQuorum().add(peer);
        }
        if (peers.contains(peer) && offer.completedSignatureCount() > 0) {
          pending.completedSignatureCountByPeer().put(peer, offer.completedSignatureCount());
        }
      }
      compareAndReply(peer, offer, attachSignatures(pending), 0);
      completeIfQuorum(pending);
    }
  }

  /** A peer whose trust file lacks a key of {@code completed} needs its own signature returned. */
  private Proposal mergeSignatures(Proposal completed, Proposal offered) {
    if (!completed.hasSameResult(offered)) {
      return completed;
    }
    var signatures = new ArrayList<>(completed.signatures());
    for (byte[] signature : offered.signatures()) {
      if (keyRing
          .get()
          .findSigner(completed.subject().sealNumber(), completed.message(), signature)
          .isPresent()) {
        signatures.add(signature);
      }
    }
    return new Proposal(
        completed.subject(), completed.message(), completed.filesDigest(), signatures);
  }

  private void compareAndReply(
      NodeId peer, SignatureOffer offer, Proposal localProposal, int completedSignatureCount) {
    if (!offer.isReply()) {
      environment.send(peer, new SignatureOffer(localProposal, true, completedSignatureCount));
    }
    if (!localProposal.hasSameResult(offer.proposal())) {
      listener.handleDisagreement(
          peer,
          localProposal.subject(),
          "this settler has "
              + localProposal.describeResult()
              + ", but "
              + peer
              + " has "
              + offer.proposal().describeResult());
    }
  }

  private void addSignature(PendingProposal pending, byte[] signature, boolean isReceived) {
    Proposal proposal = pending.proposal();
    keyRing
        .get()
        .findSigner(proposal.subject().sealNumber(), proposal.message(), signature)
        // A settler that was added since this one's start is no part of its majority.
        .filter(key -> key.signer().index() <= peers.size())
        .ifPresent(
            key -> {
              var verified = new VerifiedSignature(key, signature);
              pending.signatures().put(key.signer(), verified);
              if (isReceived) {
                pending.receivedSignatures().put(key.signer(), verified);
              }
            });
    // A peer that has not restarted since an addition publishes at the threshold.
    if (pending.signatures().size() >= getThreshold(pending)) {
      pending.signedListener().run();
    }
  }

  private int getMajoritySize() {
    return (peers.size() + 1) / 2 + 1;
  }

  /** Two quorums must intersect, even if the trust file accepts fewer signatures. */
  private int getQuorumSize(PendingProposal pending) {
    KeyRing keys = keyRing.get();
    long signerCount =
        Stream.concat(Stream.of(keys.settler()), peers.stream())
            .filter(node -> keys.isSignerOfSeal(node, pending.proposal().subject().sealNumber()))
            .count();
    return Math.max((int) signerCount / 2 + 1, getThreshold(pending));
  }

  private int getThreshold(PendingProposal pending) {
    return keyRing.get().trustFile().getThreshold(pending.proposal().subject().sealNumber());
  }

  private void completeIfQuorum(PendingProposal pending) {
    int signatureCount = pending.receivedSignatures().size();
    boolean hasQuorum =
        signatureCount >= getQuorumSize(pending)
            && pending.peersWithQuorum().size() + 1 >= getMajoritySize();
    boolean isCompletedByPeer =
        pending.completedSignatureCountByPeer().values().stream()
            .anyMatch(count -> signatureCount >= Math.max(count, getThreshold(pending)));
    if (hasQuorum || isCompletedByPeer) {
      pendingProposals.remove(pending.proposal().subject());
      // Peers would otherwise get their own signatures back only with their next offer.
      var result = new SignatureOffer(attachSignatures(pending), true, signatureCount);
      peers.forEach(peer -> environment.send(peer, result));
      pending.quorumHandler().accept(List.copyOf(pending.receivedSignatures().values()));
    }
  }

  private static Proposal attachSignatures(PendingProposal pending) {
    Proposal proposal = pending.proposal();
    return new Proposal(
        proposal.subject(),
        proposal.message(),
        proposal.filesDigest(),
        pending.signatures().values().stream().map(VerifiedSignature::signature).toList());
  }
}
