"""A Paho hub that loses its link with one reading unacknowledged. Exits once it is acknowledged."""

import json
import socket
import sys

import paho.mqtt.client as mqtt

port, credentials_directory, battery_id, reading = sys.argv[1:5]
reading_message_id = None


def handle_message(client, _data, message):
    global reading_message_id
    for record in json.loads(message.payload):
        if record["type"] == "time":
            client.publish(
                "v1/json/report",
                json.dumps({"type": "attach", "slot": 0, "battery_id": battery_id}),
            )
        elif record["type"] == "attached" and reading_message_id is None:
            client.socket().shutdown(socket.SHUT_RDWR)
            reading_message_id = client.publish("v1/json/report", reading, qos=1).mid


def handle_puback(client, _data, message_id):
    if message_id == reading_message_id:
        client.disconnect()


hub = mqtt.Client(client_id="paho-hub", protocol=mqtt.MQTTv5)
hub.tls_set(
    *(f"{credentials_directory}/{name}.pem" for name in ("ca", "certificate", "key"))
)
hub.on_connect = lambda client, *_: client.subscribe("v1/json/#")
hub.on_message = handle_message
hub.on_publish = handle_puback
hub.connect("127.0.0.1", int(port))
hub.loop_forever()
