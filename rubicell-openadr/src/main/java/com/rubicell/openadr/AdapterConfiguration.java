package com.rubicell.openadr;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.rubicell.model.dispatch.Fields;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The TOML file of {@code rubicell openadr}.
 *
 * @param pricesByProgramId in GBP per MWh. Events of other programs are ignored
 */
public record AdapterConfiguration(
    URI serverUrl,
    String clientName,
    String clientId,
    Path clientSecretFile,
    Duration pollInterval,
    Optional<InetSocketAddress> listenAddress,
    Optional<URI> webhookUrl,
    Optional<TlsFiles> tlsFiles,
    Optional<InetSocketAddress> metricsAddress,
    Map<String, BigDecimal> pricesByProgramId,
    List<Target> targets) {
  /** An OpenADR target, and the region or zone that it stands for. */
  public record Target(String name, boolean isZone, String id) {
    List<String> listPayloadTypes() {
      return isZone ? List.of(Event.EXPORT_LIMIT, Event.IMPORT_LIMIT) : List.of(Event.SETPOINT);
    }
  }

  /** The PEM files of the webhook. */
  public record TlsFiles(Path certificateFile, Path keyFile) {}

  /** Reads {@code file}, and throws {@link IllegalArgumentException} if it is invalid. */
  public static AdapterConfiguration load(Path file) throws IOException {
    String text = Files.readString(file);
    try {
      return parse(new TomlMapper().readTree(text), file);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          file + " line " + e.getLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  public boolean hasZones() {
    return targets.stream().anyMatch(Target::isZone);
  }

  String readClientSecret() throws IOException {
    return Files.readString(clientSecretFile).strip();
  }

  /** Returns the start of every instruction id and restriction id of this client. */
  String getIdPrefix() {
    return "oadr-" + Ids.computeHash(clientName).substring(0, 8) + "-";
  }

  static URI parseUrl(String key, String text) {
    URI url = URI.create(text);
    boolean isLoopback =
        Set.of("localhost", "127.0.0.1", "[::1]").contains(String.valueOf(url.getHost()));
    if (url.getHost() == null
        || !("https".equals(url.getScheme()) || (isLoopback && "http".equals(url.getScheme())))) {
      throw new IllegalArgumentException(
          key + " must be an https:// URL, or http:// on the loopback address, but was " + text);
    }
    return url;
  }

  private static AdapterConfiguration parse(JsonNode root, Path file) {
    requireKeys(
        root,
        "server_url",
        "client_name",
        "client_id",
        "client_secret_file",
        "poll_interval_s",
        "listen",
        "webhook_url",
        "tls_certificate_file",
        "tls_key_file",
        "metrics_listen",
        "program",
        "target");
    JsonNode pollSeconds = root.path("poll_interval_s");
    if (!pollSeconds.isMissingNode()
        && (!pollSeconds.isInt() || pollSeconds.asInt() < 1 || pollSeconds.asInt() > 60)) {
      throw new IllegalArgumentException(
          "poll_interval_s must be an integer from 1 to 60, but was " + pollSeconds);
    }
    if (root.has("webhook_url") != root.has("listen")) {
      throw new IllegalArgumentException("webhook_url and listen must be given together");
    }
    Optional<TlsFiles> tlsFiles =
        root.has("tls_certificate_file") || root.has("tls_key_file")
            ? Optional.of(
                new TlsFiles(
                    getPath(root, "tls_certificate_file", file),
                    getPath(root, "tls_key_file", file)))
            : Optional.empty();
    Optional<InetSocketAddress> listenAddress = findAddress(root, "listen");
    if (tlsFiles.isEmpty()
        && listenAddress
            .filter(address -> address.isUnresolved() || !address.getAddress().isLoopbackAddress())
            .isPresent()) {
      throw new IllegalArgumentException(
          "listen needs tls_certificate_file and tls_key_file unless it is a loopback address, but was "
              + root.get("listen"));
    }
    return new AdapterConfiguration(
        parseUrl("server_url", getText(root, "server_url").replaceAll("/+$", "")),
        getText(root, "client_name"),
        getText(root, "client_id"),
        getPath(root, "client_secret_file", file),
        Duration.ofSeconds(pollSeconds.asInt(10)),
        listenAddress,
        Optional.ofNullable(root.get("webhook_url"))
            .map(value -> parseUrl("webhook_url", value.asText())),
        tlsFiles,
        findAddress(root, "metrics_listen"),
        parsePrices(root),
        parseTargets(root));
  }

  private static Map<String, BigDecimal> parsePrices(JsonNode root) {
    Map<String, BigDecimal> prices = new HashMap<>();
    for (JsonNode program : getTables(root, "program")) {
      requireKeys(program, "id", "price_per_mwh");
      JsonNode price = program.path("price_per_mwh");
      if (!price.asText().matches("-?\\d{1,6}(\\.\\d{1,5})?")
          && !(price.isBigDecimal()
              && price.decimalValue().toPlainString().matches("-?\\d{1,6}"))) {
        throw new IllegalArgumentException(
            "price_per_mwh must be a number below 1000000 with at most 5 decimals, but was '"
                + price
                + "'");
      }
      String id = getText(program, "id");
      if (prices.put(id, new BigDecimal(price.asText()).stripTrailingZeros()) != null) {
        throw new IllegalArgumentException("program " + id + " is listed twice");
      }
    }
    return prices;
  }

  private static List<Target> parseTargets(JsonNode root) {
    List<Target> targets = new ArrayList<>();
    Set<String> uses = new HashSet<>();
    for (JsonNode table : getTables(root, "target")) {
      requireKeys(table, "name", "region_id", "zone_id");
      String name = getText(table, "name");
      if (table.has("region_id") == table.has("zone_id")) {
        throw new IllegalArgumentException(
            "target " + name + " needs exactly one of region_id and zone_id");
      }
      String key = table.has("zone_id") ? "zone_id" : "region_id";
      String id = getText(table, key);
      Fields.requireIdentifier(key, id);
      for (String use : List.of("target " + name, key + " " + id)) {
        if (!uses.add(use)) {
          throw new IllegalArgumentException(use + " is listed twice");
        }
      }
      targets.add(new Target(name, table.has("zone_id"), id));
    }
    return targets;
  }

  private static Optional<InetSocketAddress> findAddress(JsonNode root, String key) {
    if (!root.has(key)) {
      return Optional.empty();
    }
    Matcher matcher = Pattern.compile("(.+):(\\d{1,5})").matcher(root.get(key).asText());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(key + " must be HOST:PORT, but was " + root.get(key));
    }
    return Optional.of(new InetSocketAddress(matcher.group(1), Integer.parseInt(matcher.group(2))));
  }

  private static Path getPath(JsonNode root, String key, Path file) {
    return file.toAbsolutePath().resolveSibling(getText(root, key));
  }

  private static JsonNode getTables(JsonNode root, String key) {
    if (!root.path(key).isArray() || root.path(key).isEmpty()) {
      throw new IllegalArgumentException("at least one [[" + key + "]] table is required");
    }
    return root.path(key);
  }

  private static String getText(JsonNode table, String key) {
    JsonNode value = table.path(key);
    if (!value.isTextual() || value.asText().isEmpty()) {
      throw new IllegalArgumentException(
          key + " must be a quoted string, but was " + (value.isMissingNode() ? "absent" : value));
    }
    return value.asText();
  }

  private static void requireKeys(JsonNode table, String... keys) {
    for (var property : table.properties()) {
      if (!List.of(keys).contains(property.getKey())) {
        throw new IllegalArgumentException(
            "unknown key " + property.getKey() + "; expected one of " + String.join(", ", keys));
      }
    }
  }
}
