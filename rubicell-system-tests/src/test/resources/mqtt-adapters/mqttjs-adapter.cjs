// Connects StockLibraryHub to a gateway through MQTT.js.
const fs = require("node:fs");
const readline = require("node:readline");
const mqtt = require("mqtt");

const [options, port, credentialsDirectory] = process.argv.slice(2);
const readPem = (name) => fs.readFileSync(`${credentialsDirectory}/${name}.pem`);
const client = mqtt.connect(`mqtts://127.0.0.1:${port}`, {
  protocolVersion: 5,
  reconnectOnConnackError: true,
  ...JSON.parse(options),
  ca: readPem("ca"),
  cert: readPem("certificate"),
  key: readPem("key"),
});
client.on("error", () => {});
client.on("packetreceive", (packet) => packet.cmd === "connack" && console.log("connected"));
client.on("message", (_topic, payload) => console.log(`message ${payload}`));
client.subscribe("v1/json/#");

readline
  .createInterface({ input: process.stdin })
  .on("line", (line) => {
    const [, messageId, payload] = /^(\d+) (.*)/.exec(line);
    client.publish("v1/json/report", payload, { qos: messageId === "0" ? 0 : 1 }, (error) =>
      console.log(`answer ${messageId} ${error ? Number(error.code) || 0x80 : 0}`),
    );
  })
  .on("close", () => process.exit());
