package com.rubicell.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.NoteKey;
import com.rubicell.attestation.SigningKey;
import com.rubicell.protocol.Digest;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@code add-checkpoint} call of C2SP tlog-witness, without the check of a log's signature. */
final class MockWitness implements AutoCloseable {
  private final SigningKey signingKey = SigningKey.generate(new SecureRandom());
  private final NoteKey key =
      new NoteKey("witness.example", NoteKey.Type.COSIGNATURE, signingKey.getVerificationKey());
  private final Map<String, Checkpoint> latestByOrigin = new HashMap<>();
  private final HttpServer server;

  /** Version 1.0.0 answers 409, and not 422, to another root at the same size. */
  boolean isFirstVersion;

  MockWitness() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/add-checkpoint", this::handleRequest);
    server.start();
  }

  String[] getOptions() {
    return new String[] {
      "--witness", "http://localhost:" + server.getAddress().getPort(), key.toString()
    };
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String[] parts = new String(exchange.getRequestBody().readAllBytes(), UTF_8).split("\n\n", -1);
    List<String> lines = parts[1].lines().toList();
    var submitted =
        new Checkpoint(
            "",
            Long.parseLong(lines.get(1)),
            Digest.fromBytes(Base64.getDecoder().decode(lines.get(2))),
            0);
    Checkpoint latest = latestByOrigin.get(lines.getFirst());
    String proof = parts[0].substring("old ".length()) + "\n";
    String latestSize = (latest == null ? 0 : latest.treeSize()) + "\n";
    int status = 200;
    String body = key.signText(signingKey, parts[1] + "\n", 1).format();
    if (!proof.startsWith(latestSize)) {
      status = 409;
      body = latestSize;
    } else if (latest != null
        && !ConsistencyProof.parse(proof).verifyConsistency(latest, submitted)) {
      status = isFirstVersion && latest.treeSize() == submitted.treeSize() ? 409 : 422;
      body = "inconsistent\n";
    } else {
      latestByOrigin.put(lines.getFirst(), submitted);
    }
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
