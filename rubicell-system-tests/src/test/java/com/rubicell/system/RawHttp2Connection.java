package com.rubicell.system;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** An HTTP/2 client for one request, which sends each frame only when it is told to. */
final class RawHttp2Connection {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int END_STREAM = 1;
  private static final int ACK = 1;
  private static final int END_HEADERS = 4;
  private static final byte CANCEL = 8;
  private static final int STREAM_ID = 1;

  private final SSLSocket socket;

  RawHttp2Connection(SSLSocket socket) throws IOException {
    this.socket = socket;
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    sendFrame(SETTINGS, 0, 0, new byte[0]);
  }

  void sendPost(String path, String body) throws IOException {
    // In HPACK's static table, 3 is POST, 7 is https, 4 is :path and 1 is :authority.
    var headers = new ByteArrayOutputStream();
    headers.writeBytes(new byte[] {(byte) 0x83, (byte) 0x87, 4, (byte) path.length()});
    headers.writeBytes(path.getBytes(US_ASCII));
    headers.writeBytes(new byte[] {1, 9});
    headers.writeBytes("localhost".getBytes(US_ASCII));
    sendFrame(HEADERS, END_HEADERS, STREAM_ID, headers.toByteArray());
    sendFrame(DATA, END_STREAM, STREAM_ID, body.getBytes(US_ASCII));
  }

  /** Returns the payload of a PING, or empty if the response arrives first. */
  Optional<byte[]> awaitPingOrResponse() throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(5);
      byte[] payload = input.readNBytes(lengthAndType >>> 8);
      int type = lengthAndType & 0xff;
      if (type == PING || type == HEADERS) {
        return type == PING ? Optional.of(payload) : Optional.empty();
      }
    }
  }

  void resetStream() throws IOException {
    sendFrame(RST_STREAM, 0, STREAM_ID, new byte[] {0, 0, 0, CANCEL});
  }

  void acknowledgePing(byte[] payload) throws IOException {
    sendFrame(PING, ACK, 0, payload);
  }

  private void sendFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array());
  }
}
