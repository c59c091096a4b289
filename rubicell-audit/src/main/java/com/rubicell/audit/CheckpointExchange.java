package com.rubicell.audit;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.TrustFile;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;

/** Compares an audit's checkpoints with those of other audits and witnesses. Not thread-safe. */
final class CheckpointExchange implements AutoCloseable {
  /** A part of one poll. */
  @FunctionalInterface
  interface Step {
    void run() throws IOException;
  }

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final StateDirectory directory;
  private final Path trustFile;
  private final CheckpointStore checkpoints;
  private final List<Path> peerFiles;
  private final List<Cosigner> peers;
  private final List<WitnessClient> witnesses;
  private final CheckpointPublisher publisher;
  private Optional<Alarm> forkAlarm = Optional.empty();

  CheckpointExchange(ExchangeOptions options, StateDirectory directory, Path trustFile)
      throws IOException {
    this.directory = directory;
    this.trustFile = trustFile;
    checkpoints = directory.openCheckpointStore();
    peerFiles = options.peerCheckpointFiles;
    Path root = directory.getRoot();
    peers = Cosigner.parseArguments("--peer", options.peerArguments, root, httpClient);
    witnesses =
        Cosigner.parseArguments("--witness", options.witnessArguments, root, httpClient).stream()
            .map(WitnessClient::new)
            .toList();
    publisher = new CheckpointPublisher(root, options.listenAddress);
  }

  /** Returns the steps of one poll, in order. Only those of witnesses need the cluster. */
  List<Step> listSteps(StatementClient client) {
    var steps = new ArrayList<Step>();
    steps.add(
        () -> {
          for (SignedCheckpoint newest : listNewestCheckpoint()) {
            publisher.publishCheckpoint(newest);
          }
        });
    for (Path file : peerFiles) {
      steps.add(
          () -> checkpoints.addPeerCheckpoint(TrustInputs.readCheckpoint(file, readTrustFile())));
    }
    peers.forEach(peer -> steps.add(() -> fetchCheckpoint(peer)));
    steps.add(() -> forkAlarm = checkpoints.compareCheckpoints());
    for (WitnessClient witness : witnesses) {
      steps.add(
          () -> {
            for (SignedCheckpoint newest : listNewestCheckpoint()) {
              witness.submitCheckpoint(newest.checkpoint(), readTrustFile(), client);
            }
          });
    }
    return steps;
  }

  /** Every party must have confirmed the seals that this audit verified before {@code cutoff}. */
  List<Alarm> listAlarms(Instant cutoff) throws IOException {
    var alarms = new ArrayList<Alarm>();
    forkAlarm.ifPresent(alarms::add);
    for (Cosigner peer : peers) {
      findOverdueAlarm(peer, findAgreedSeal(peer), cutoff).ifPresent(alarms::add);
    }
    for (WitnessClient client : witnesses) {
      client.findForkAlarm().ifPresent(alarms::add);
      NavigableMap<Long, Path> files = CheckpointStore.listSealFiles(client.witness().directory());
      findOverdueAlarm(client.witness(), files.isEmpty() ? 0 : files.lastKey(), cutoff)
          .ifPresent(alarms::add);
    }
    return alarms;
  }

  @Override
  public void close() {
    publisher.close();
    httpClient.shutdownNow();
  }

  private void fetchCheckpoint(Cosigner peer) throws IOException {
    TrustFile trust = readTrustFile();
    HttpResponse<String> response =
        peer.sendRequest(
            "/" + CheckpointPublisher.getCheckpointPath(trust.clusterId()),
            HttpRequest.newBuilder());
    try {
      if (response.statusCode() != 200) {
        throw new AttestationException("HTTP status " + response.statusCode());
      }
      SignedCheckpoint signed = SignedCheckpoint.parse(response.body());
      signed.verifyQuorum(trust);
      // The settlers' signatures prove a fork, whoever delivers them.
      checkpoints.addPeerCheckpoint(signed);
      if (peer.key()
          .findSignature(signed.checkpoint().formatBody(), signed.signatures())
          .isEmpty()) {
        throw new AttestationException("it has no cosignature of " + peer.key().name());
      }
      CheckpointStore.writeCheckpoint(peer.getSealFile(signed.checkpoint().sealNumber()), signed);
    } catch (AttestationException e) {
      throw new IOException(response.uri() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the last seal for which the peer cosigned the checkpoint of this audit, or 0. */
  private long findAgreedSeal(Cosigner peer) throws IOException {
    for (Map.Entry<Long, Path> file :
        CheckpointStore.listSealFiles(peer.directory()).descendingMap().entrySet()) {
      if (checkpoints.isVerified(CheckpointStore.readCheckpoint(file.getValue()).checkpoint())) {
        return file.getKey();
      }
    }
    return 0;
  }

  private Optional<Alarm> findOverdueAlarm(Cosigner party, long agreedSeal, Instant cutoff)
      throws IOException {
    return checkpoints
        .findNextSeal(agreedSeal, cutoff)
        .map(
            sealNumber ->
                new Alarm(
                    Alarm.Kind.WITNESS,
                    "%s has not cosigned seal %s or a later one: it is down, or follows another history"
                        .formatted(party.url(), sealNumber)));
  }

  /** Is empty until the audit has verified the stored checkpoint, which a user may have copied. */
  private List<SignedCheckpoint> listNewestCheckpoint() throws IOException {
    return directory.readCheckpoint().stream()
        .map(SignedCheckpoint::parse)
        .filter(signed -> checkpoints.isVerified(signed.checkpoint()))
        .toList();
  }

  private TrustFile readTrustFile() {
    return TrustInputs.readTrustFile(trustFile);
  }
}
