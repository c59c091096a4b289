/* Connects StockLibraryHub to a gateway through libmosquitto, with Request Problem Information. */
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static long message_ids_by_packet_id[1 << 16];

static void handle_connect(struct mosquitto *client, void *data, int code) {
  puts("connected");
  mosquitto_subscribe(client, NULL, "v1/json/#", 0);
}

static void handle_message(struct mosquitto *client, void *data, const struct mosquitto_message *message) {
  printf("message %.*s\n", message->payloadlen, (char *)message->payload);
}

static void handle_answer(struct mosquitto *client, void *data, int packet_id, int code,
                          const mosquitto_property *properties) {
  printf("answer %ld %d\n", message_ids_by_packet_id[packet_id], code);
}

static void publish_line(struct mosquitto *client, char *line) {
  char *payload;
  long message_id = strtol(line, &payload, 10);
  int packet_id = 0;
  if (mosquitto_publish(client, &packet_id, "v1/json/report", strlen(payload), payload, message_id != 0, false)) {
    printf("answer %ld %d\n", message_id, MQTT_RC_UNSPECIFIED);
  }
  message_ids_by_packet_id[packet_id] = message_id;
}

int main(int argument_count, char **arguments) {
  setvbuf(stdin, NULL, _IONBF, 0);
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argument_count != 3 || chdir(arguments[2])) {
    fputs("expected the arguments PORT CREDENTIALS_DIRECTORY\n", stderr);
    return 2;
  }
  mosquitto_lib_init();
  struct mosquitto *client = mosquitto_new("hub", true, NULL);
  mosquitto_int_option(client, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5);
  mosquitto_tls_set(client, "ca.pem", NULL, "certificate.pem", "key.pem", NULL);
  mosquitto_connect_callback_set(client, handle_connect);
  mosquitto_message_callback_set(client, handle_message);
  mosquitto_publish_v5_callback_set(client, handle_answer);
  /* Queues each packet, so that a QoS 0 callback follows publish_line. */
  mosquitto_threaded_set(client, true);
  mosquitto_property *properties = NULL;
  mosquitto_property_add_byte(&properties, MQTT_PROP_REQUEST_PROBLEM_INFORMATION, 1);

  char line[4096];
  struct pollfd input = {.fd = STDIN_FILENO, .events = POLLIN};
  for (;;) {
    while (poll(&input, 1, 0) > 0) {
      if (!fgets(line, sizeof line, stdin)) {
        return 0;
      }
      publish_line(client, line);
    }
    if (mosquitto_loop(client, 20, 1)) {
      usleep(500000);
      mosquitto_connect_bind_v5(client, "127.0.0.1", atoi(arguments[1]), 60, NULL, properties);
    }
  }
}
