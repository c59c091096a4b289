package com.rubicell.audit;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.NoteKey;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Another audit, or a witness.
 *
 * @param directory holds what it has cosigned, in one file for each seal
 */
record Cosigner(String url, NoteKey key, Path directory, HttpClient httpClient) {
  private static final int TIMEOUT_SECONDS = 10;
  private static final int MAX_RESPONSE_BYTES = 128 << 10;

  /** {@code arguments} alternates URLs and verifier keys. */
  static List<Cosigner> parseArguments(
      String optionName, List<String> arguments, Path stateDirectory, HttpClient httpClient)
      throws IOException {
    var cosigners = new ArrayList<Cosigner>();
    for (int index = 0; index < arguments.size(); index += 2) {
      String url = arguments.get(index).replaceAll("/+$", "");
      try {
        if (!url.matches("https?://.+") || URI.create(url).getHost() == null) {
          throw new IllegalArgumentException("expected an http:// or https:// URL");
        }
        NoteKey key = NoteKey.parseCosignerKey(arguments.get(index + 1));
        String directoryName = Digest.compute(key.key().toBytes()).toHex().substring(0, 16);
        Path directory = stateDirectory.resolve("cosignatures").resolve(directoryName);
        cosigners.add(new Cosigner(url, key, Files.createDirectories(directory), httpClient));
      } catch (AttestationException | IllegalArgumentException e) {
        throw new IllegalArgumentException(optionName + " " + url + ": " + e.getMessage(), e);
      }
    }
    return cosigners;
  }

  Path getSealFile(long sealNumber) {
    return directory.resolve(sealNumber + ".txt");
  }

  /** The timeout includes the body, so a party that stalls cannot stop the audit. */
  HttpResponse<String> sendRequest(String path, HttpRequest.Builder request) throws IOException {
    Future<HttpResponse<String>> response =
        httpClient.sendAsync(
            request.uri(URI.create(url + path)).build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofString(StandardCharsets.UTF_8), MAX_RESPONSE_BYTES));
    try {
      return response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new IOException(url + ": " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException(url + " did not answer in " + TIMEOUT_SECONDS + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + url);
    } finally {
      response.cancel(true);
    }
  }
}
