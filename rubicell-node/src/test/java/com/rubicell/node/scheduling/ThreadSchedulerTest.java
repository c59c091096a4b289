package com.rubicell.node.scheduling;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class ThreadSchedulerTest {
  private record ThreadState(int policy, int nice, BitSet cpus) {}

  @Test
  @EnabledOnOs(
      value = OS.LINUX,
      architectures = {"amd64", "aarch64"})
  void appliesEachClassToOneThread() throws Exception {
    LinuxScheduler kernel = LinuxScheduler.findScheduler().orElseThrow();
    ThreadState initial = readState(kernel);
    BitSet dedicatedCpus = parseCpus("" + initial.cpus().nextSetBit(0));
    BitSet sharedCpus = parseCpus("" + (initial.cpus().length() - 1));
    var cpus = new CpuAssignment(dedicatedCpus, sharedCpus);
    List<BitSet> expectedCpus =
        List.of(
            dedicatedCpus, sharedCpus, sharedCpus, dedicatedCpus, initial.cpus(), initial.cpus());
    boolean hasOwnPolicy =
        initial.policy() != LinuxScheduler.SCHED_OTHER
            && initial.policy() != LinuxScheduler.SCHED_BATCH;

    for (int index = 0; index < expectedCpus.size(); index++) {
      ThreadClass threadClass = ThreadClass.values()[index];
      var task =
          new FutureTask<>(
              () -> {
                new ThreadScheduler(kernel, cpus, _ -> threadClass)
                    .classifyThread(readStatField(1));
                return readState(kernel);
              });
      Thread.ofPlatform().start(task);

      assertEquals(
          new ThreadState(
              hasOwnPolicy ? initial.policy() : threadClass.policy,
              hasOwnPolicy ? initial.nice() : Math.max(initial.nice(), threadClass.minNice),
              expectedCpus.get(index)),
          task.get());
    }
    assertEquals(initial, readState(kernel));
  }

  @Test
  void invalidCpuListNamesPropertyAndValue() {
    for (String text : List.of("1,", "3-1", "4096", "two")) {
      assertEquals(
          "cpus must list CPUs below 4096, such as 2,4-7, but was '" + text + "'",
          assertThrows(IllegalArgumentException.class, () -> parseCpus(text)).getMessage());
    }
  }

  @Test
  void layoutSeparatesEventLoopsFromSharedCpus() {
    var layout = new CpuLayout(parseCpus("0-7, 24-31"), 4);

    assertEquals(createAssignment("1", "25-31"), layout.getNodeCpus(NodeId.parse("dispatch-4")));
    assertEquals(createAssignment("3", "25-31"), layout.getNodeCpus(NodeId.parse("api-0")));
    assertEquals(createAssignment("24", "25-31"), layout.getNodeCpus(NodeId.parse("gateway-3")));
    assertEquals(createAssignment("", "25-31"), layout.getFleetCpus());
    assertEquals(
        List.of("-Drubicell.cpus.dedicated=4", "-Drubicell.cpus.shared="),
        layout.getOperatorCpus().toJvmOptions());
  }

  @Test
  void layoutDedicatesOnlyCpusThatTheMachineHas() {
    NodeId gateway = NodeId.parse("gateway-0");

    assertEquals(
        createAssignment("", "5-15"), new CpuLayout(parseCpus("0-15"), 6).getNodeCpus(gateway));
  }

  private static CpuAssignment createAssignment(String dedicatedCpus, String sharedCpus) {
    return new CpuAssignment(parseCpus(dedicatedCpus), parseCpus(sharedCpus));
  }

  private static BitSet parseCpus(String text) {
    return CpuAssignment.parseCpuList("cpus", text);
  }

  private static ThreadState readState(LinuxScheduler kernel) throws IOException {
    return new ThreadState(readStatField(41), readStatField(19), kernel.getAllowedCpus());
  }

  /** {@code fieldNumber} is as in proc_pid_stat(5). */
  private static int readStatField(int fieldNumber) throws IOException {
    String line =
        Files.readString(Path.of("/proc/thread-self/stat")).replaceFirst("\\(.*\\)", "name");
    return Integer.parseInt(line.split(" ", -1)[fieldNumber - 1]);
  }
}
