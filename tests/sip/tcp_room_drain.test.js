import assert from "node:assert/strict";
import { connect } from "node:net";
import { test } from "node:test";

import { waitUntilPasses } from "../browser/wait.js";
import { ClusterProcesses } from "./cluster_processes.js";
import { Site, SITE_IP } from "./test_site.js";

const SDP = `v=0\r\nc=IN IP4 ${SITE_IP}\r\nm=audio 4000 RTP/AVP 0\r\n`;
const getHeader = (message, name) => message.match(new RegExp(`^${name}: (.*)`, "m"))?.[1];

/** Accepts no connection, as behind a firewall. */
class TcpRoom {
  invites = [];
  answer;
  #connection;

  constructor(context, address, uri) {
    Object.assign(this, { context, uri, toHeader: `<${uri}>` });
    this.openConnection(address);
  }

  openConnection(address) {
    const [host, port] = address.split(":");
    const connection = (this.#connection = connect(Number(port), host).on("error", () => {}));
    this.context.after(() => connection.destroy());
    let text = "";
    connection.on("data", (data) => {
      for (text += data; text.includes("\r\n\r\n");) {
        const size = text.indexOf("\r\n\r\n") + 4 + Number(getHeader(text, "Content-Length"));
        if (text.length < size) return;
        this.#handleMessage(text.slice(0, size), connection);
        text = text.slice(size);
      }
    });
  }

  sendRequest(method, sequenceNumber, headers = []) {
    const lines = [
      `${method} ${this.uri} SIP/2.0`,
      `Via: SIP/2.0/TCP ${SITE_IP};branch=z9hG4bK${method}`,
      "From: <sip:room@example.com>;tag=1",
      `To: ${this.toHeader}`,
      "Call-ID: drain",
      `CSeq: ${sequenceNumber} ${method}`,
    ];
    this.#send(this.#connection, [...lines, ...headers], method === "INVITE" ? SDP : "");
  }

  #send(connection, lines, body) {
    lines.push(`Contact: <sip:room@${SITE_IP}:9;transport=tcp>`, "Supported: timer");
    if (body) lines.push("Content-Type: application/sdp");
    connection.write([...lines, `Content-Length: ${body.length}`, "", body].join("\r\n"));
  }

  #handleMessage(message, connection) {
    if (message.startsWith("SIP/2.0 200")) this.answer = message;
    if (/^(SIP\/2.0|ACK) /.test(message)) return;
    const isInvite = message.startsWith("INVITE");
    if (isInvite) this.invites.push(message);
    const headers = message.match(/^(Via|From|To|Call-ID|CSeq|Session-Expires):.*/gm);
    this.#send(connection, ["SIP/2.0 200 OK", ...headers], isInvite ? SDP : "");
  }
}

test("a TCP room behind a firewall is asked to refresh, and then survives a second drain", async (context) => {
  const site = await Site.start(context, []);
  const processes = new ClusterProcesses(site.cluster);
  const uri = `sip:demo*${site.cluster.runCommand("sip", "pin", "--call=demo")}@${SITE_IP}`;
  const room = new TcpRoom(context, site.getSipAddress(0), uri);
  const getOwnerId = () => Number(getHeader(room.invites.at(-1), "X-Ronde-Node-Id"));
  room.sendRequest("INVITE", 1);
  room.toHeader = await waitUntilPasses(() => getHeader(room.answer, "To"));
  room.sendRequest("ACK", 1);

  await processes.drainNode(0);
  assert.equal(getHeader(room.invites.at(-1), "Session-Expires"), "90;refresher=uas");

  // A device sends this after 45 s.
  const ownerId = getOwnerId();
  room.openConnection(site.getSipAddress(ownerId));
  room.sendRequest("UPDATE", 2, ["Session-Expires: 90;refresher=uac"]);
  await waitUntilPasses(() => assert.equal(getHeader(room.answer, "CSeq"), "2 UPDATE"));

  const inviteCount = room.invites.length;
  await processes.drainNode(ownerId);
  assert.notEqual(getOwnerId(), ownerId);
  assert.ok(room.invites.length > inviteCount);
  assert.equal(getHeader(room.invites.at(-1), "Session-Expires"), "90;refresher=uas");
});
