package com.rubicell.verifier.store;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.TreeMap;

/** Reassembles entries from the header file of a range and its payload file for each period. */
public final class RangeReader implements Closeable {
  /** Opens the concatenated payloads of the entries with one header period. */
  @FunctionalInterface
  public interface PayloadSource {
    InputStream openPayloads(long period) throws IOException;
  }

  private final InputStream headers;
  private final PayloadSource payloadSource;
  private final Map<Long, InputStream> payloadsByPeriod = new TreeMap<>();

  public RangeReader(InputStream headers, PayloadSource payloadSource) {
    this.headers = new BufferedInputStream(headers);
    this.payloadSource = payloadSource;
  }

  /** Returns the next entry, which must exist. Hashes are not checked. */
  public Entry readEntry() throws IOException {
    EntryHeader header = EntryHeader.decode(headers.readNBytes(EntryHeader.BYTES), 0);
    if (header.payloadLength() == 0) {
      return new Entry(header, new byte[0]);
    }
    InputStream payloads = payloadsByPeriod.get(header.period());
    if (payloads == null) {
      payloads = new BufferedInputStream(payloadSource.openPayloads(header.period()));
      payloadsByPeriod.put(header.period(), payloads);
    }
    return new Entry(header, payloads.readNBytes(header.payloadLength()));
  }

  @Override
  public void close() throws IOException {
    headers.close();
    for (InputStream payloads : payloadsByPeriod.values()) {
      payloads.close();
    }
  }
}
