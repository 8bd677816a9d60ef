import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect } from "node:net";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { Site, SITE_IP } from "./test_site.js";

// A node closes a connection after an hour without a message. It probes a room without media in any case.
test(
  "a phone that sends media gets keep-alives on its TCP connection",
  { timeout: 120_000 },
  async (context) => {
    const site = await Site.start(context, []);
    const uri = `sip:demo*${site.cluster.runCommand("sip", "pin", "--call=demo")}@${SITE_IP}`;
    const [host, port] = site.getSipAddress(0).split(":");
    const connection = connect(Number(port), host);
    const rtpSocket = createSocket("udp4").bind(0, SITE_IP);
    await once(rtpSocket, "listening");
    const sendRequest = (method, toHeader, body = "") =>
      connection.write(
        [
          `${method} ${uri} SIP/2.0`,
          `Via: SIP/2.0/TCP ${SITE_IP};branch=z9hG4bK${method}`,
          "From: <sip:phone@example.com>;tag=1",
          toHeader,
          "Call-ID: keep-alive",
          `CSeq: 1 ${method}`,
          `Contact: <sip:phone@${SITE_IP}:9;transport=tcp>`,
          "Content-Type: application/sdp",
          `Content-Length: ${body.length}`,
          "",
          body,
        ].join("\r\n"),
      );
    let rtpPort;
    let packetCount = 0;
    const timer = setInterval(() => {
      const packet = Buffer.alloc(172, 0xff);
      packet.writeUInt16BE(0x8000, 0);
      packet.writeUInt16BE(++packetCount, 2);
      packet.writeUInt32BE(160 * packetCount, 4);
      if (rtpPort) rtpSocket.send(packet, rtpPort, host);
    }, 20);
    context.after(() => {
      clearInterval(timer);
      rtpSocket.close();
    });

    const sdp = `v=0\r\nc=IN IP4 ${SITE_IP}\r\nm=audio ${rtpSocket.address().port} RTP/AVP 0\r\n`;
    sendRequest("INVITE", `To: <${uri}>`, sdp);
    for await (const line of createInterface({ input: connection })) {
      assert.doesNotMatch(line, /^SIP\/2.0 [3-6]/);
      if (/^To: .*;tag=/.test(line) && !rtpPort) sendRequest("ACK", line);
      if (line.startsWith("m=audio")) rtpPort = Number(line.split(" ")[1]);
      if (line.startsWith("OPTIONS ")) return void connection.destroy();
    }
    assert.fail("the node closed the connection");
  },
);
