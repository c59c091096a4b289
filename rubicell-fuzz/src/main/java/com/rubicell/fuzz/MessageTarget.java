package com.rubicell.fuzz;

import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.RecordCodec;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Every node message on the class path. Whatever decodes must encode to the same bytes. */
final class MessageTarget implements FuzzTarget {
  private final List<Class<?>> messageTypes =
      new ClassFileImporter()
          .importPackages("com.rubicell").stream()
              .filter(type -> type.isRecord() && type.isAssignableTo(Message.class))
              .sorted(Comparator.comparing(JavaClass::getName))
              .<Class<?>>map(JavaClass::reflect)
              .toList();

  @Override
  public List<byte[]> createSeeds() {
    return IntStream.range(0, messageTypes.size())
        .mapToObj(index -> Inputs.prependSelector(index, new byte[512]))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    RecordCodec<?> codec = RecordCodec.of(Inputs.selectElement(input, messageTypes));
    ByteBuffer content = ByteBuffer.wrap(Inputs.getContent(input));
    // The second attempt omits unread bytes, so that a mutation need not find the exact length.
    return checkMessage(codec, content) || checkMessage(codec, content.flip());
  }

  private static <T> boolean checkMessage(RecordCodec<T> codec, ByteBuffer content) {
    T message;
    try {
      message = codec.decode(content);
    } catch (FormatException _) {
      return false;
    }
    Inputs.assertEqual(
        message.getClass().getName(), content.flip(), ByteBuffer.wrap(codec.encode(message)));
    return true;
  }
}
