"""A Paho hub whose window is full of readings for a slot that it never attaches.

Exits with 0 once a later reading is acknowledged on the same connection, and no other is.
"""

import json
import sys

import paho.mqtt.client as mqtt

WITHHELD_COUNT = 25

port, credentials_directory, battery_id, reading = sys.argv[1:5]
withheld_message_ids = []
reading_message_id = None


def handle_message(client, _data, message):
    global reading_message_id
    for record in json.loads(message.payload):
        if record["type"] == "time" and not withheld_message_ids:
            client.publish(
                "v1/json/report",
                json.dumps({"type": "attach", "slot": 0, "battery_id": battery_id}),
            )
        elif record["type"] == "attached" and not withheld_message_ids:
            payload = json.dumps({**json.loads(reading), "slot": 1})
            for _ in range(WITHHELD_COUNT):
                withheld_message_ids.append(
                    client.publish("v1/json/report", payload, qos=1).mid
                )
            reading_message_id = client.publish("v1/json/report", reading, qos=1).mid


def handle_puback(_client, _data, message_id):
    if message_id in withheld_message_ids:
        sys.exit(f"message_id={message_id} was acknowledged without a commit")
    if message_id == reading_message_id:
        sys.exit(0)


hub = mqtt.Client(client_id="blocked-paho-hub", protocol=mqtt.MQTTv5)
hub.tls_set(
    *(f"{credentials_directory}/{name}.pem" for name in ("ca", "certificate", "key"))
)
hub.on_connect = lambda client, *_: client.subscribe("v1/json/#")
hub.on_message = handle_message
hub.on_publish = handle_puback
hub.on_disconnect = lambda *_: sys.exit("the gateway ended the connection")
hub.connect("127.0.0.1", int(port))
hub.loop_forever()
