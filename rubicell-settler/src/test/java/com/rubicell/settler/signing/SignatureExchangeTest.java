package com.rubicell.settler.signing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.model.dispatch.SigningKeyRetirement;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RevocationList;
import com.rubicell.settler.signing.SignatureExchange.VerifiedSignature;
import com.rubicell.testkit.NetworkConditions;
import com.rubicell.testkit.Simulation;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4, 5})
class SignatureExchangeTest {
  private static final SubjectId SUBJECT = new SubjectId(7, 100);
  private static final List<NodeId> NODES =
      IntStream.range(0, 3).mapToObj(index -> NodeId.of(NodeRole.SETTLER, index)).toList();
  private static final List<SigningKey> KEYS =
      NODES.stream().map(_ -> SigningKey.generate(new SecureRandom())).toList();
  private static final Proposal CORRECT =
      new Proposal(SUBJECT, new byte[] {1}, Digest.ZERO, List.of());
  private static final Proposal WRONG_MESSAGE =
      new Proposal(SUBJECT, new byte[] {2}, Digest.ZERO, List.of());
  private static final Proposal WRONG_FILES =
      new Proposal(SUBJECT, new byte[] {1}, Digest.compute(new byte[0]), List.of());

  private final Simulation simulation;
  private final RevocationList revocations = new RevocationList();
  private final List<Participant> settlers;
  private TrustFile trustFile =
      new TrustFile(
          "test",
          2,
          NODES.stream()
              .map(
                  node ->
                      TrustedKey.createUnbounded(node, KEYS.get(node.index()).getVerificationKey()))
              .toList());

  SignatureExchangeTest(long seed) {
    simulation = new Simulation(seed);
    simulation.getNetwork().setConditions(NetworkConditions.FAULTY);
    settlers = NODES.stream().map(Participant::new).toList();
  }

  @Test
  void completesWithTwoSettlersAndLaterWithTheThird() {
    submitAndRun(0, CORRECT);
    assertCompletionCounts(0, 0, 0);
    submitAndRun(1, CORRECT);
    assertCompletionCounts(1, 1, 0);
    submitAndRun(2, CORRECT);
    assertCompletionCounts(1, 1, 1);
    settlers.forEach(settler -> assertEquals(Set.of(), settler.disagreeingPeers));
  }

  @Test
  void countsNoSettlerThatWasAddedAfterItsStart() {
    NodeId added = NodeId.of(NodeRole.SETTLER, 3);
    SigningKey key = SigningKey.generate(new SecureRandom());
    trustFile = trustFile.rotateKey(added, key.getVerificationKey(), 0);
    new SignatureExchange(
            simulation.startNode(added),
            NODES,
            () -> new KeyRing(added, trustFile, List.of(key)),
            settlers.get(2))
        .submitProposal(CORRECT, () -> {}, _ -> {});

    submitAndRun(0, CORRECT);
    assertCompletionCounts(0, 0, 0);
    submitAndRun(1, CORRECT);
    assertCompletionCounts(1, 1, 0);
  }

  @Test
  void needsOnlyAMajorityOfTheSettlersThatSignTheSeal() {
    trustFile =
        new TrustFile(
            "test",
            1,
            trustFile.keys().stream()
                .map(
                    key ->
                        key.signer().index() == 0
                            ? key
                            : new TrustedKey(
                                key.signer(), key.key(), SUBJECT.sealNumber() + 1, key.lastSeal()))
                .toList());

    submitAndRun(0, CORRECT);
    assertCompletionCounts(0, 0, 0);
    submitAndRun(1, CORRECT);
    assertCompletionCounts(1, 1, 0);
    submitAndRun(2, CORRECT);
    assertCompletionCounts(1, 1, 1);
  }

  /** The added settler has no key yet, so it gets only the two signatures that were published. */
  @Test
  void completesWhatPeersThatCountOneSettlerFewerHaveCompleted() {
    submitAndRun(0, CORRECT);
    submitAndRun(1, CORRECT);
    var added = new Participant(NodeId.of(NodeRole.SETTLER, 3));
    var signatures = new ArrayList<VerifiedSignature>();

    added.exchange.submitProposal(CORRECT, () -> {}, signatures::addAll);
    runSimulation();

    assertEquals(
        NODES.subList(0, 2),
        signatures.stream().map(signature -> signature.key().signer()).toList());
  }

  @Test
  void reportsAResultThatPeersCompletedWithKeysThatItsTrustFileLacks() {
    settlers.get(2).outdatedTrustFile = Optional.of(trustFile);
    for (int index = 0; index < 2; index++) {
      SigningKey newKey = SigningKey.generate(new SecureRandom());
      trustFile =
          trustFile.rotateKey(NODES.get(index), newKey.getVerificationKey(), SUBJECT.sealNumber());
      settlers.get(index).signingKeys.add(newKey);
    }
    IntStream.range(0, 3).forEach(index -> submitAndRun(index, CORRECT));
    assertCompletionCounts(1, 1, 0);
    assertTrue(settlers.get(2).exchange.findFailure().isPresent());

    settlers.get(2).outdatedTrustFile = Optional.empty();
    runSimulation();

    assertCompletionCounts(1, 1, 1);
    assertEquals(Optional.empty(), settlers.get(2).exchange.findFailure());
  }

  @Test
  void completesNothingAndRaisesAlarmsWhenAllDisagree() {
    submitAndRun(0, CORRECT);
    submitAndRun(1, WRONG_MESSAGE);
    submitAndRun(2, WRONG_FILES);
    assertCompletionCounts(0, 0, 0);
    settlers.forEach(settler -> assertEquals(2, settler.disagreeingPeers.size()));
  }

  @Test
  void raisesAlarmsForADisagreementAfterTheQuorum() {
    submitAndRun(0, CORRECT);
    submitAndRun(1, CORRECT);
    submitAndRun(2, WRONG_MESSAGE);
    assertCompletionCounts(1, 1, 0);
    assertEquals(Set.of(NODES.get(2)), settlers.get(0).disagreeingPeers);
    assertEquals(Set.of(NODES.get(0), NODES.get(1)), settlers.get(2).disagreeingPeers);
  }

  @Test
  void waitsForARotatedKeyInsteadOfSigningWithTheRetiredOne() {
    SigningKey newKey = SigningKey.generate(new SecureRandom());
    trustFile =
        trustFile.rotateKey(NODES.get(0), newKey.getVerificationKey(), SUBJECT.sealNumber());
    submitAndRun(0, CORRECT);
    submitAndRun(1, CORRECT);
    assertCompletionCounts(0, 0, 0);
    settlers.get(0).signingKeys.add(newKey);
    runSimulation();
    assertCompletionCounts(1, 1, 0);
  }

  @Test
  void doesNotCountASignatureThatOnlyAnOutdatedTrustFileAccepts() {
    settlers.get(0).outdatedTrustFile = Optional.of(trustFile);
    SigningKey newKey = SigningKey.generate(new SecureRandom());
    trustFile =
        trustFile.rotateKey(NODES.get(0), newKey.getVerificationKey(), SUBJECT.sealNumber());
    submitAndRun(0, CORRECT);
    submitAndRun(1, CORRECT);
    assertCompletionCounts(0, 0, 0);

    settlers.get(0).outdatedTrustFile = Optional.empty();
    settlers.get(0).signingKeys.add(newKey);
    runSimulation();
    assertCompletionCounts(1, 1, 0);
  }

  @Test
  void completesLastAlthoughItsTrustFileLacksAPeersNewKey() {
    settlers.get(2).outdatedTrustFile = Optional.of(trustFile);
    SigningKey newKey = SigningKey.generate(new SecureRandom());
    trustFile =
        trustFile.rotateKey(NODES.get(0), newKey.getVerificationKey(), SUBJECT.sealNumber());
    settlers.get(0).signingKeys.add(newKey);
    submitAndRun(0, CORRECT);
    submitAndRun(1, CORRECT);

    submitAndRun(2, CORRECT);

    assertCompletionCounts(1, 1, 1);
  }

  @Test
  void doesNotUseARetiredKeyThatEveryTrustFileStillLists() {
    revocations.addKey(
        new SigningKeyRetirement(
                "test",
                HexFormat.of().formatHex(KEYS.get(0).getVerificationKey().toBytes()),
                SUBJECT.sealNumber())
            .getKey());

    submitAndRun(0, CORRECT);
    submitAndRun(1, CORRECT);
    assertCompletionCounts(0, 0, 0);

    submitAndRun(2, CORRECT);
    assertCompletionCounts(1, 1, 1);
  }

  @Test
  void requiresAMajorityWhateverTheThreshold() {
    trustFile = new TrustFile("test", 1, trustFile.keys());
    submitAndRun(0, CORRECT);
    assertCompletionCounts(0, 0, 0);
  }

  /** Settler 0 gets one signature from each peer, and neither peer has seen the other's. */
  @Test
  void completesOnlyOnceAMajorityHasSeenTheQuorum() {
    simulation.getNetwork().blockLink(NODES.get(1), NODES.get(2));
    simulation.getNetwork().blockLink(NODES.get(2), NODES.get(1));
    settlers.get(0).signingKeys.clear();
    submitAndRun(1, CORRECT);
    submitAndRun(2, CORRECT);
    assertFalse(settlers.stream().anyMatch(settler -> settler.hasSeenQuorum));

    submitAndRun(0, CORRECT);

    assertCompletionCounts(1, 1, 1);
  }

  private void submitAndRun(int settlerIndex, Proposal proposal) {
    Participant settler = settlers.get(settlerIndex);
    settler.exchange.submitProposal(
        proposal,
        () -> settler.hasSeenQuorum = true,
        signatures -> {
          assertTrue(settlers.stream().filter(other -> other.hasSeenQuorum).count() >= 2);
          settler.completed.add(
              new Proposal(
                  SUBJECT,
                  proposal.message(),
                  proposal.filesDigest(),
                  signatures.stream().map(VerifiedSignature::signature).toList()));
        });
    runSimulation();
  }

  private void runSimulation() {
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void assertCompletionCounts(Integer... expectedCounts) {
    assertEquals(
        List.of(expectedCounts),
        settlers.stream().map(settler -> settler.completed.size()).toList());
  }

  private final class Participant implements SignatureExchange.Listener {
    final List<Proposal> completed = new ArrayList<>();
    final Set<NodeId> disagreeingPeers = new TreeSet<>();
    final List<SigningKey> signingKeys = new ArrayList<>();
    final SignatureExchange exchange;
    Optional<TrustFile> outdatedTrustFile = Optional.empty();
    boolean hasSeenQuorum;

    Participant(NodeId node) {
      KEYS.stream().skip(node.index()).limit(1).forEach(signingKeys::add);
      exchange =
          new SignatureExchange(
              simulation.startNode(node),
              NODES.stream().filter(peer -> !peer.equals(node)).toList(),
              () ->
                  new KeyRing(node, outdatedTrustFile.orElse(trustFile), signingKeys)
                      .applyRetirements(revocations::getRetirementSeal),
              this);
    }

    @Override
    public Optional<Proposal> findCompletedProposal(SubjectId subject) {
      return completed.stream().findFirst();
    }

    @Override
    public void handleDisagreement(NodeId peer, SubjectId subject, String description) {
      disagreeingPeers.add(peer);
    }
  }
}
