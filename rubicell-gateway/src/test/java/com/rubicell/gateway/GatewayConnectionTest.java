package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.dispatch.Revocation;
import com.rubicell.mqtt.ChannelStream;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayConnectionTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void handlesPacketsThatFollowConnectWithoutWaiting() {
    var battery = new JsonClient(fixture, Optional.empty());

    battery.sendConnect("battery:b1");
    battery.sendSubscribe();

    battery.expectPacket("CONNACK", 0, "");
    assertTrue(
        Math.abs(
                battery.awaitEvent("time").get("unix_ms").asLong()
                    - fixture.simulation.getTimeMillis())
            < 100);
  }

  @ParameterizedTest
  @CsvSource({
    "battery:b9, b9 is not enrolled",
    "operator:o1, must be a battery or a hub",
    "b1, battery:ID"
  })
  void refusesOtherIdentities(String userName, String expectedReason) {
    var client = new JsonClient(fixture, Optional.empty());

    client.sendConnect(userName);

    client.expectPacket("CONNACK", 0x87, expectedReason);
    assertFalse(client.isOpen());
  }

  @Test
  void refusesMqtt311InItsOwnFormat() {
    var client = new JsonClient(fixture, Optional.empty());

    client.sendPacket(
        MqttMessageBuilders.connect()
            .protocolVersion(MqttVersion.MQTT_3_1_1)
            .clientId("b1")
            .build());

    client.expectPacket("CONNACK", 0x01, "");
  }

  @Test
  void endsASessionWhenItsCertificateExpires() throws InterruptedException {
    X509Certificate certificate =
        CertificateAuthority.createInMemory("test")
            .issueCertificate(
                new Identity(AccessRole.BATTERY, "b1"),
                CertificateAuthority.generateKeyPair().getPublic(),
                List.of(),
                Duration.ofSeconds(4));
    var battery = new JsonClient(fixture, Optional.of(certificate));
    battery.sendConnect("battery:b1");
    battery.expectPacket("CONNACK", 0, "");

    Thread.sleep(Duration.between(Instant.now(), certificate.getNotAfter().toInstant()));

    battery.expectPacket("DISCONNECT", 0x87, "the certificate of battery:b1 expired");
  }

  @Test
  void stopsTheNodeAfterAnExceptionThatIsNotTheClientsFault() {
    var cause = new IllegalStateException("violated invariant");
    var receiver =
        fixture.gateway.acceptStream(new ChannelStream(new EmbeddedChannel()), Optional.empty());
    receiver.handleFailure(new IOException("connection reset"));
    assertEquals(
        cause,
        assertThrows(IllegalStateException.class, () -> receiver.handleFailure(cause)).getCause());
  }

  @Test
  void usesTheCertificateUntilItIsRevoked(@TempDir Path directory) throws IOException {
    X509Certificate certificate =
        CertificateAuthority.create(directory, "test")
            .issueCredentials(new Identity(AccessRole.BATTERY, "b1"), List.of())
            .certificate();
    var battery = new JsonClient(fixture, Optional.of(certificate));
    battery.sendConnect("hub:h1");
    battery.sendSubscribe();
    battery.sendReport("{'type':'attach','slot':1,'battery_id':'b2'}");
    battery.expectPacket("PUBACK", 0x99, "only a hub");

    fixture.appendEntry(
        new Revocation("administrator:test", certificate.getSerialNumber().toString(16)));

    battery.expectPacket("DISCONNECT", 0x87, "revoked");
    var retry = new JsonClient(fixture, Optional.of(certificate));
    retry.sendConnect("battery:b1");
    retry.expectPacket("CONNACK", 0x87, "revoked");
  }

  @ParameterizedTest
  @CsvSource({
    "30ffffffff01, 0x81, more than 4 bytes",
    "30808040, 0x95, at most 262144 bytes",
    "3003000961, 0x81, the packet needs",
    "30040001617f, 0x81, the packet needs",
    "3406000161000100, 0x9b, QoS",
    "310400016100, 0x9a, retain",
    "3206000161000000, 0x82, packet id",
    "82050001000009, 0x81, packet",
    "c0020000, 0x81, packet",
    "0000, 0x81, malformed",
    "40020001, 0x82, PUBACK",
    "100d00044d5154540502000a000000, 0x82, unexpected CONNECT"
  })
  void endsOnlyTheConnectionThatSendsABadPacket(
      String hex, int expectedCode, String expectedReason) {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

    battery.sendBytes(HexFormat.of().parseHex(hex));

    battery.expectPacket("DISCONNECT", expectedCode, expectedReason);
    assertFalse(battery.isOpen());
    assertTrue(JsonClient.connectSubscriber(fixture, "battery:b2").isOpen());
  }

  @Test
  void replacesThePreviousSubscriber() {
    JsonClient first = JsonClient.connectSubscriber(fixture, "battery:b1");

    JsonClient second = JsonClient.connectSubscriber(fixture, "battery:b1");

    first.expectPacket("DISCONNECT", 0x8e, "another connection subscribed");
    assertTrue(second.isOpen());
  }

  @Test
  void replacesTheLongestSilentOfTooManyConnections() {
    JsonClient first = JsonClient.connectPublisher(fixture, "battery:b1");
    fixture.simulation.runFor(Duration.ofSeconds(1));

    for (int count = 0; count < 4; count++) {
      assertTrue(first.isOpen());
      JsonClient.connectPublisher(fixture, "battery:b1");
    }

    first.expectPacket("DISCONNECT", 0x97, "more than 4 connections");
  }

  @Test
  void endsAConnectionThatExceedsTheRateLimit() {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

    for (int count = 0; count < 1300; count++) {
      battery.sendPacket(MqttMessage.PINGREQ);
    }

    battery.expectPacket("DISCONNECT", 0x96, "32768 bytes a second");
  }

  @Test
  void endsAConnectionThatExceedsTheReceiveMaximum() {
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");

    for (int count = 0; count < 257; count++) {
      assertTrue(battery.isOpen());
      battery.sendReport(
          "{'type':'reading','second':"
              + fixture.getSecond()
              + ",'energy_j':1,'instruction_index':0}");
    }

    battery.expectPacket("DISCONNECT", 0x93, "256");
  }

  @Test
  void disconnectsClientsInParts() {
    JsonClient first = JsonClient.connectPublisher(fixture, "battery:b1");
    JsonClient second = JsonClient.connectPublisher(fixture, "battery:b2");

    assertTrue(fixture.gateway.disconnectPart(2));

    assertTrue(first.isOpen() ^ second.isOpen());
    assertFalse(fixture.gateway.disconnectPart(1));
    first.expectPacket("DISCONNECT", 0x8b, "stopping");
    second.expectPacket("DISCONNECT", 0x8b, "stopping");
  }

  @Test
  void endsSilentConnections() {
    var withoutConnect = new JsonClient(fixture, Optional.empty());
    JsonClient battery = JsonClient.connectPublisher(fixture, "battery:b1");
    fixture.simulation.runFor(Duration.ofSeconds(14));

    assertFalse(withoutConnect.isOpen());
    assertTrue(battery.isOpen());
    battery.expectPacket("DISCONNECT", 0x8d, "15000 ms");
  }
}
