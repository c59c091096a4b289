package com.rubicell.client.battery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingStoreTest {
  @Test
  void continuesASplitTurnButYieldsAfterAWholeMessage() {
    var store = new ReadingStore(List.of(), /* maxMessageSize= */ 4);
    var slots = new BitSet();
    int[] countBySlot = {3, 3, 9, 1};
    for (int slot = 0; slot < countBySlot.length; slot++) {
      var backlog = new ReadingQueue();
      for (int second = 0; second < countBySlot[slot]; second++) {
        backlog.addReading(slot, second, 1, 0);
      }
      store.addBacklog(slot, backlog);
      slots.set(slot);
    }

    var messages = new ArrayList<List<Integer>>();
    while (store.countSendableBacklog(slots) > 0) {
      ReadingQueue message = store.takeBacklog(slots, slots, /* credit= */ 100);
      messages.add(
          IntStream.range(0, message.getReadingCount()).mapToObj(message::getSlot).toList());
    }

    assertEquals(
        List.of(List.of(0, 0, 0, 1), List.of(1, 1, 2, 2), List.of(2, 2, 2, 2), List.of(3, 2, 2, 2)),
        messages);
  }
}
