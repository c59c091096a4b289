package com.rubicell.cli;

import com.rubicell.node.NodeMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Runs one node in the foreground. */
@Command(name = "node", description = "Run one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "NODE_DIR",
      description = "A node directory that 'cluster init' wrote, such as hosts/host-a/dispatch-0.")
  private Path nodeDirectory = Path.of("");

  @Override
  public Integer call() throws InterruptedException {
    NodeMain.runNode(nodeDirectory);
    return 0;
  }
}
