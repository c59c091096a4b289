package com.rubicell.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFaultTest {
  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("rubicell.seeds", 120));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsCommittedEntriesAndConverges(long seed) {
    new RandomFaultScenario(seed).runScenario();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsCommittedEntriesWhileTheVotersChange(long seed) {
    new RandomFaultScenario(seed, /* changesVoters= */ true).runScenario();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void repeatsTheTraceOfASeed(long seed) {
    assertEquals(
        new RandomFaultScenario(seed).runScenario(), new RandomFaultScenario(seed).runScenario());
  }
}
