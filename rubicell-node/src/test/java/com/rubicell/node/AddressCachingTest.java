package com.rubicell.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.node.cluster.NodeProcesses;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressCachingTest {
  @Test
  void followsANameToItsNewAddressAndOutlastsTheNameServer(@TempDir Path directory)
      throws Exception {
    // A JVM reads its resolver settings once, so the test needs its own.
    List<String> options = List.of("-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    Process process =
        new ProcessBuilder(
                NodeProcesses.createJavaCommand(options, AddressCachingTest.class.getName()))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }

  public static void main(String[] arguments) throws Exception {
    NodeMain.limitAddressCaching();
    assertEquals("127.0.0.2", resolveAfterChange("127.0.0.2 core-1"));
    assertEquals("127.0.0.3", resolveAfterChange("127.0.0.3 core-1"));
    assertEquals("127.0.0.3", resolveAfterChange(""));
  }

  private static String resolveAfterChange(String hostsContent) throws Exception {
    Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), hostsContent);
    Thread.sleep(1_100);
    return InetAddress.getAllByName("core-1")[0].getHostAddress();
  }
}
