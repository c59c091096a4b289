"""Connects StockLibraryHub to a gateway through Paho 1.6, which hides reason codes."""

import queue
import sys
import threading
from collections.abc import Callable
from functools import partial

import paho.mqtt.client as mqtt

port, credentials_directory = sys.argv[1:3]
tasks: queue.Queue[Callable[[], object]] = queue.Queue()
message_ids_by_packet_id: dict[int, str] = {}


def publish_line(line: str) -> None:
    message_id, payload = line.split(" ", 1)
    packet_id = client.publish("v1/json/report", payload, qos=int(message_id != "0")).mid
    message_ids_by_packet_id[packet_id] = message_id


def report_answer(packet_id: int) -> None:
    print("answer", message_ids_by_packet_id.pop(packet_id), 0, flush=True)


def handle_connect(*_arguments: object) -> None:
    tasks.put(partial(print, "connected", flush=True))
    client.subscribe("v1/json/#")


def run_tasks() -> None:
    while True:
        tasks.get()()


client = mqtt.Client(client_id="hub", protocol=mqtt.MQTTv5)
client.tls_set(*(f"{credentials_directory}/{name}.pem" for name in ("ca", "certificate", "key")))
client.reconnect_delay_set(1, 1)
client.on_connect = handle_connect
client.on_message = lambda _client, _data, message: tasks.put(
    partial(print, "message", message.payload.decode(), flush=True)
)
client.on_publish = lambda _client, _data, packet_id: tasks.put(partial(report_answer, packet_id))
client.connect_async("127.0.0.1", int(port))
client.loop_start()
threading.Thread(target=run_tasks, daemon=True).start()
for input_line in sys.stdin:
    tasks.put(partial(publish_line, input_line))
