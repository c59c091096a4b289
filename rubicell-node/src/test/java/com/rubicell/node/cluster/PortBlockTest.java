package com.rubicell.node.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PortBlockTest {
  @Test
  void reservesDistinctBlocksForTwentyClusters() throws IOException {
    List<PortBlock> blocks = new ArrayList<>();
    try {
      while (blocks.size() < 20) {
        blocks.add(PortBlock.reserve());
      }
      assertEquals(20, blocks.stream().map(PortBlock::getBasePort).distinct().count());
    } finally {
      for (PortBlock block : blocks) {
        block.close();
      }
    }
  }
}
