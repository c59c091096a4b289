package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;
import java.util.zip.CRC32C;

/** Verifies the checksum of one snapshot file in chunks, with blocking calls. */
public final class SnapshotScan {
  private final long index;
  private final CRC32C checksum = new CRC32C();
  private int expectedChecksum;
  private long offset;
  private boolean isFinished;
  private boolean isCorrupt;

  /** An {@code index} of 0 stands for no snapshot, whose scan is finished at once. */
  public SnapshotScan(long index) {
    this.index = index;
    isFinished = index == 0;
  }

  public long getIndex() {
    return index;
  }

  public boolean isFinished() {
    return isFinished;
  }

  /** Returns whether the scan has finished, and found the file absent or corrupt. */
  public boolean isCorrupt() {
    return isCorrupt;
  }

  /** Reads up to {@code maxBytes} more, unless the scan has finished. */
  public void readChunk(Disk disk, int maxBytes) {
    if (isFinished) {
      return;
    }
    byte[] bytes =
        RangeReader.createForScan(disk)
            .readRange(SnapshotFiles.FILE_NAME.formatName(index), offset, maxBytes);
    int start = offset == 0 && bytes.length > Integer.BYTES ? Integer.BYTES : 0;
    if (start > 0) {
      expectedChecksum = ChecksummedCodec.wrapLittleEndian(bytes).getInt();
    }
    checksum.update(bytes, start, bytes.length - start);
    offset += bytes.length;
    isFinished = bytes.length < maxBytes;
    isCorrupt =
        isFinished && (offset <= Integer.BYTES || (int) checksum.getValue() != expectedChecksum);
  }
}
