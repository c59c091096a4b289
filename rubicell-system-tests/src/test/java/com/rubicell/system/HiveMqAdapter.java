package com.rubicell.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import com.rubicell.security.Credentials;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;

/** Connects a {@link StockLibraryHub} to a gateway through the HiveMQ MQTT Client. */
final class HiveMqAdapter {
  private HiveMqAdapter() {}

  static void main(String[] arguments) throws Exception {
    Credentials credentials = Credentials.load(Path.of(arguments[1]));
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", credentials.authorityCertificates().getFirst());
    store.setKeyEntry(
        "hub",
        credentials.privateKey(),
        new char[0],
        new Certificate[] {credentials.certificate()});
    var keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(store, new char[0]);
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(store);

    Mqtt5AsyncClient client =
        Mqtt5Client.builder()
            .identifier("hub")
            .serverHost("127.0.0.1")
            .serverPort(Integer.parseInt(arguments[0]))
            .sslConfig()
            .keyManagerFactory(keyManagers)
            .trustManagerFactory(trustManagers)
            .applySslConfig()
            .automaticReconnect()
            .maxDelay(1, TimeUnit.SECONDS)
            .applyAutomaticReconnect()
            .addConnectedListener(_ -> IO.println("connected"))
            .buildAsync();
    client.publishes(
        MqttGlobalPublishFilter.ALL,
        message -> IO.println("message " + new String(message.getPayloadAsBytes(), UTF_8)));
    client.connect().join();
    var _ = client.subscribeWith().topicFilter("v1/json/#").send();

    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] parts = line.split(" ", 2);
      var _ =
          client
              .publishWith()
              .topic("v1/json/report")
              .qos(parts[0].equals("0") ? MqttQos.AT_MOST_ONCE : MqttQos.AT_LEAST_ONCE)
              .payload(parts[1].getBytes(UTF_8))
              .send()
              .whenComplete(
                  (result, failure) ->
                      IO.println(
                          "answer "
                              + parts[0]
                              + " "
                              + getReasonCode(
                                  result == null ? failure : result.getError().orElse(null))));
    }
    System.exit(0);
  }

  private static int getReasonCode(Throwable failure) {
    return switch (failure) {
      case null -> 0;
      case Mqtt5PubAckException rejection -> rejection.getMqttMessage().getReasonCode().getCode();
      default -> 0x80;
    };
  }
}
