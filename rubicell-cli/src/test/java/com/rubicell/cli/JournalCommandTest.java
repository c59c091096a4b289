package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalCommandTest {
  private final List<Entry> entries = new ArrayList<>();
  private final StringWriter output = new StringWriter();
  private final Path nodeDirectory;

  JournalCommandTest(@TempDir Path nodeDirectory) {
    this.nodeDirectory = nodeDirectory;
    for (int index = 1; index <= 5; index++) {
      entries.add(
          Entry.create(
              0,
              index,
              1,
              index,
              16,
              7,
              new byte[80],
              index == 1 ? Digest.ZERO : entries.getLast().header().computeHash()));
    }
    ReplicaSeeder seeder =
        JournalReplica.createSeeder(
            Replicas.openDisk(nodeDirectory.resolve("data")),
            new ClusterSettings("test", 1, 3, 1, 3, 1800, 60, 60, 0, 250, 15, 60),
            NodeId.parse("dispatch-0"));
    entries.forEach(seeder::addEntry);
    seeder.finish();
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return Main.createCommandLine("journal")
        .setOut(writer)
        .setErr(writer)
        .execute(Stream.concat(Stream.of("journal"), Stream.of(arguments)).toArray(String[]::new));
  }

  private void assertOutputContains(String expectedText) {
    assertTrue(output.toString().contains(expectedText), output.toString());
  }

  @Test
  void printsTheCommittedRange() {
    assertEquals(0, runCommand("inspect", nodeDirectory.toString()));
    assertOutputContains("commit index: 5");
  }

  @Test
  void printsTheRequestedEntries() {
    assertEquals(0, runCommand("tail", nodeDirectory.toString(), "--from", "2", "-n", "2"));
    assertEquals(3, output.toString().lines().count());
    assertOutputContains(entries.get(2).header().computeHash().toHex());
  }

  @Test
  void formatsTheCallerOfAnAdministrativeAction() throws IOException {
    var revocation = new Revocation("administrator:ada", "1f");
    Entry entry =
        Entry.create(
            0,
            1,
            1,
            1,
            revocation.getType(),
            revocation.getHeaderPeriod(),
            revocation.encode(),
            Digest.ZERO);
    JsonNode json = new ObjectMapper().readTree(EntryFormatter.formatJson(entry));
    assertEquals("revocation", json.path("type").asText());
    assertEquals(
        "{\"caller\":\"administrator:ada\",\"serial_number\":\"1f\"}",
        json.path("payload").toString());
  }

  @Test
  void namesTheDamagedEntry() throws IOException {
    assertEquals(0, runCommand("check", nodeDirectory.toString()));
    Path segment = nodeDirectory.resolve("data/journal/segment-000000000000000001");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[550] ^= 1;
    Files.write(segment, bytes);
    assertEquals(1, runCommand("check", nodeDirectory.toString()));
    assertOutputContains("entry 3 is corrupt or missing at offset 400");
  }

  @Test
  void refusesADirectoryWithoutAJournal() {
    assertEquals(2, runCommand("inspect", nodeDirectory.resolve("data").toString()));
    assertOutputContains("holds no journal");
  }
}
