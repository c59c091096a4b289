// An MQTT.js hub that loses its link with one reading unacknowledged. Exits once it is committed.
const fs = require("node:fs");
const mqtt = require("mqtt");

const [port, credentialsDirectory, batteryId, reading, options] = process.argv.slice(2);
const readPem = (name) => fs.readFileSync(`${credentialsDirectory}/${name}.pem`);
const hub = mqtt.connect(`mqtts://127.0.0.1:${port}`, {
  protocolVersion: 5,
  ...JSON.parse(options),
  ca: readPem("ca"),
  cert: readPem("certificate"),
  key: readPem("key"),
});
let hasLostLink = false;
let isReadingInFlight = false;

function sendReading() {
  if (!hasLostLink) {
    hasLostLink = true;
    hub.stream.destroy();
  }
  isReadingInFlight = true;
  hub.publish("v1/json/report", reading, { qos: 1 }, (error) => {
    isReadingInFlight = false;
    if (!error) hub.end();
  });
}

hub.subscribe("v1/json/#");
hub.on("message", (_topic, payload) => {
  for (const record of JSON.parse(payload)) {
    if (record.type === "time") {
      const attach = { type: "attach", slot: 0, battery_id: batteryId };
      hub.publish("v1/json/report", JSON.stringify(attach));
    } else if (record.type === "attached" && !isReadingInFlight) {
      sendReading();
    }
  }
});
