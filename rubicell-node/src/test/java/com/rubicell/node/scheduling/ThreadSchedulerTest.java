package com.rubicell.node.scheduling;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class ThreadSchedulerTest {
  private record ThreadState(int policy, int nice) {}

  @Test
  @EnabledOnOs(
      value = OS.LINUX,
      architectures = {"amd64", "aarch64"})
  void appliesEachClassToOneThread() throws Exception {
    LinuxScheduler kernel = LinuxScheduler.findScheduler().orElseThrow();
    ThreadState initial = readState();
    boolean hasOwnPolicy =
        initial.policy() != LinuxScheduler.SCHED_OTHER
            && initial.policy() != LinuxScheduler.SCHED_BATCH;

    for (ThreadClass threadClass : ThreadClass.values()) {
      var task =
          new FutureTask<>(
              () -> {
                new ThreadScheduler(kernel, _ -> threadClass).classifyThread(readStatField(1));
                return readState();
              });
      Thread.ofPlatform().start(task);

      assertEquals(
          new ThreadState(
              hasOwnPolicy ? initial.policy() : threadClass.policy,
              hasOwnPolicy ? initial.nice() : Math.max(initial.nice(), threadClass.minNice)),
          task.get());
    }
    assertEquals(initial, readState());
  }

  private static ThreadState readState() throws IOException {
    return new ThreadState(readStatField(41), readStatField(19));
  }

  /** {@code fieldNumber} is as in proc_pid_stat(5). */
  private static int readStatField(int fieldNumber) throws IOException {
    String line =
        Files.readString(Path.of("/proc/thread-self/stat")).replaceFirst("\\(.*\\)", "name");
    return Integer.parseInt(line.split(" ", -1)[fieldNumber - 1]);
  }
}
