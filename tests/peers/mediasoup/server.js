// Usage: node server.js DOWNLOAD_DIRECTORY
// Serves the clients of peer_load with one mediasoup worker, and prints the port and the worker's process ID.
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createRequire } from "node:module";
import path from "node:path";

const directory = path.resolve(process.argv[2]);
const loadPackage = createRequire(`${directory}/`);
const mediasoup = loadPackage("mediasoup");
const sdpTransform = loadPackage("sdp-transform");
const { WebSocketServer } = loadPackage("ws");

const IP = "127.0.0.1";
const SOCKET_BUFFER_SIZE = 32 << 20;
// The header extensions that Ronde negotiates for these streams.
const EXTENSION_PATTERN = /sdes:mid|transport-wide-cc|ssrc-audio-level/;

async function findFreePort() {
  const socket = createSocket("udp4").bind(0, IP);
  await once(socket, "listening");
  const { port } = socket.address();
  await once(socket.close(), "close");
  return port;
}

const worker = await mediasoup.createWorker({ workerBin: `${directory}/worker/mediasoup-worker` });
const webRtcServer = await worker.createWebRtcServer({
  listenInfos: [
    {
      protocol: "udp",
      ip: IP,
      port: await findFreePort(),
      sendBufferSize: SOCKET_BUFFER_SIZE,
      recvBufferSize: SOCKET_BUFFER_SIZE,
    },
  ],
});

// The client adopts the payload types and extension IDs of the answer, so both directions use the router's.
function getCapabilities(router, kind) {
  const { codecs, headerExtensions } = router.rtpCapabilities;
  return {
    codecs: codecs.filter((codec) => codec.kind === kind),
    headerExtensions: headerExtensions.filter(
      (entry) => entry.kind === kind && EXTENSION_PATTERN.test(entry.uri),
    ),
  };
}

async function publishSources(router, member) {
  member.transport = await router.createWebRtcTransport({ webRtcServer });
  const { type, hash } = member.offer.fingerprint ?? member.offer.media[0].fingerprint;
  await member.transport.connect({
    dtlsParameters: { role: "client", fingerprints: [{ algorithm: type, value: hash }] },
  });
  member.producers = [];
  for (const section of member.offer.media.filter(({ direction }) => direction === "sendonly")) {
    const { codecs, headerExtensions } = getCapabilities(router, section.type);
    const [ssrc, rtxSsrc] = section.ssrcs.map(({ id }) => id);
    const rtpParameters = {
      mid: String(section.mid),
      codecs: codecs.map((codec) => ({ ...codec, payloadType: codec.preferredPayloadType })),
      headerExtensions: headerExtensions.map(({ uri, preferredId }) => ({ uri, id: preferredId })),
      encodings: [rtxSsrc ? { ssrc, rtx: { ssrc: rtxSsrc } } : { ssrc }],
    };
    member.producers.push(await member.transport.produce({ kind: section.type, rtpParameters }));
  }
}

function formatSection(router, { type, mid, direction }, encoding) {
  const { codecs, headerExtensions } = getCapabilities(router, type);
  const lines = [
    `m=${type} 9 UDP/TLS/RTP/SAVPF ${codecs.map((codec) => codec.preferredPayloadType).join(" ")}`,
    `c=IN IP4 ${IP}`,
    `a=mid:${mid}`,
    `a=${direction === "sendonly" ? "recvonly" : "sendonly"}`,
    "a=rtcp-mux",
    "a=rtcp-rsize",
    `a=candidate:1 1 udp 1 ${IP} ${encoding.port} typ host`,
    ...headerExtensions.map(({ preferredId, uri }) => `a=extmap:${preferredId} ${uri}`),
  ];
  for (const {
    preferredPayloadType: id,
    mimeType,
    clockRate,
    channels,
    parameters,
    rtcpFeedback,
  } of codecs) {
    lines.push(`a=rtpmap:${id} ${mimeType.split("/")[1]}/${clockRate}${channels ? `/${channels}` : ""}`);
    if (parameters.apt) lines.push(`a=fmtp:${id} apt=${parameters.apt}`);
    lines.push(...rtcpFeedback.map((entry) => `a=rtcp-fb:${id} ${entry.type} ${entry.parameter}`.trim()));
  }
  if (encoding.rtx) lines.push(`a=ssrc-group:FID ${encoding.ssrc} ${encoding.rtx.ssrc}`);
  if (encoding.ssrc) lines.push(`a=ssrc:${encoding.ssrc} cname:mediasoup`);
  return lines;
}

async function subscribeAndAnswer(router, member, members) {
  const { iceParameters, iceCandidates, dtlsParameters } = member.transport;
  const lines = [
    "v=0",
    `o=- 1 1 IN IP4 ${IP}`,
    "s=-",
    "t=0 0",
    "a=ice-lite",
    `a=group:BUNDLE ${member.offer.media.map(({ mid }) => mid).join(" ")}`,
    `a=ice-ufrag:${iceParameters.usernameFragment}`,
    `a=ice-pwd:${iceParameters.password}`,
    `a=fingerprint:sha-256 ${dtlsParameters.fingerprints.find(({ algorithm }) => algorithm === "sha-256").value}`,
    "a=setup:passive",
  ];
  const producers = members.filter((other) => other !== member).flatMap((other) => other.producers);
  for (const section of member.offer.media) {
    const index = producers.findIndex(
      ({ kind }) => kind === section.type && section.direction === "recvonly",
    );
    const consumer =
      index < 0
        ? undefined
        : await member.transport.consume({
            producerId: producers.splice(index, 1)[0].id,
            rtpCapabilities: getCapabilities(router, section.type),
            mid: String(section.mid),
          });
    lines.push(
      ...formatSection(router, section, {
        port: iceCandidates[0].port,
        ...consumer?.rtpParameters.encodings[0],
      }),
    );
  }
  const sdp = `${lines.join("\r\n")}\r\n`;
  member.webSocket.send(JSON.stringify({ type: "joined", participant_id: 0, node_id: 0, sdp }));
}

async function startCall(members) {
  const router = await worker.createRouter({
    mediaCodecs: [
      { kind: "audio", mimeType: "audio/opus", clockRate: 48000, channels: 2 },
      { kind: "video", mimeType: "video/VP8", clockRate: 90000 },
    ],
  });
  for (const member of members) await publishSources(router, member);
  for (const member of members) await subscribeAndAnswer(router, member, members);
}

const calls = new Map();
const server = new WebSocketServer({ host: IP, port: 0 });
server.on("connection", (webSocket) =>
  webSocket.once("message", async (text) => {
    const join = JSON.parse(text);
    const members = [...(calls.get(join.call_id) ?? []), { webSocket, offer: sdpTransform.parse(join.sdp) }];
    calls.set(join.call_id, members);
    if (members.length === join.call_size) await startCall(members);
  }),
);
await once(server, "listening");
console.log(JSON.stringify({ port: server.address().port, processId: worker.pid }));
