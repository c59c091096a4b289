package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** An HTTP response, whatever its status. */
public record ApiResponse(int status, byte[] body) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public JsonNode parseJson() throws IOException {
    return MAPPER.readTree(body);
  }

  /**
   * Returns this response if its status is 2xx.
   *
   * @throws IOException otherwise, with the server's explanation
   */
  public ApiResponse requireSuccess() throws IOException {
    if (status / 100 == 2) {
      return this;
    }
    String text = new String(body, StandardCharsets.UTF_8).strip();
    throw new IOException(
        (text.startsWith("{") ? parseJson().path("detail").asText(text) : text)
            + " (HTTP "
            + status
            + ")");
  }
}
