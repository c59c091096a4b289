package com.rubicell.settler.history;

import com.rubicell.settler.archive.ListableSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Resumes a read that fails, at the same offset. A persistent failure is an {@link IOException}
 * that names the file, and is never an {@link java.io.EOFException}.
 */
public record RetryingFileSource(ListableSource source) implements ListableSource {
  private static final int MAX_ATTEMPT_COUNT = 3;

  @FunctionalInterface
  private interface Operation<T> {
    T run() throws IOException;
  }

  /** Returns {@code source} itself if it already resumes. */
  public static ListableSource wrapSource(ListableSource source) {
    return source instanceof RetryingFileSource ? source : new RetryingFileSource(source);
  }

  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    return retryOperation(path, () -> source.openFile(path))
        .map(input -> new ResumingStream(path, input));
  }

  @Override
  public List<String> listNames(String directory, String afterName) throws IOException {
    return retryOperation(directory, () -> source.listNames(directory, afterName));
  }

  private <T> T retryOperation(String path, Operation<T> operation) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              "cannot read " + path + " in " + source + " after " + attempt + " attempts: " + e, e);
        }
      }
    }
  }

  @Override
  public String toString() {
    return source.toString();
  }

  private final class ResumingStream extends InputStream {
    private final String path;
    private @Nullable InputStream input;
    private long fileOffset;

    ResumingStream(String path, InputStream input) {
      this.path = path;
      this.input = input;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return retryOperation(path, () -> attemptRead(buffer, offset, length));
    }

    private int attemptRead(byte[] buffer, int offset, int length) throws IOException {
      try {
        if (input == null) {
          input = source.openFile(path).orElseThrow(() -> new NoSuchFileException(path));
          input.skipNBytes(fileOffset);
        }
        int byteCount = input.read(buffer, offset, length);
        fileOffset += Math.max(0, byteCount);
        return byteCount;
      } catch (IOException e) {
        close();
        throw e;
      }
    }

    @Override
    public void close() throws IOException {
      try (var _ = input) {
        input = null;
      }
    }
  }
}
