package com.rubicell.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatteryIdTableTest {
  @Test
  void numbersIdsAsAMapDoes() {
    var table = new BatteryIdTable();
    Map<String, Integer> expectedNumbers = new HashMap<>();
    var random = new SplittableRandom(1);

    for (int count = 0; count < 50_000; count++) {
      // Many ids are prefixes of others, or differ only in their last byte.
      String id = "b".repeat(random.nextInt(60)) + random.nextInt(300);
      expectedNumbers.putIfAbsent(id, expectedNumbers.size());
      int number = table.internId(("xx" + id + "7").getBytes(US_ASCII), 2, 2 + id.length());
      assertEquals(expectedNumbers.get(id), number);
      assertEquals(id, table.getId(number));
    }
  }
}
