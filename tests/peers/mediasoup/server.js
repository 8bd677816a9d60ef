// Usage: node server.js DOWNLOAD_DIRECTORY
// Serves the clients of peer_load with one mediasoup worker, and prints the port and the worker's process ID.
import { once } from "node:events";
import { createRequire } from "node:module";
import path from "node:path";

import { startComposite } from "./composite.js";
import { findFreePort, IP } from "./ports.js";

const directory = path.resolve(process.argv[2]);
const loadPackage = createRequire(`${directory}/`);
const mediasoup = loadPackage("mediasoup");
const sdpTransform = loadPackage("sdp-transform");
const { WebSocketServer } = loadPackage("ws");

const SOCKET_BUFFER_SIZE = 32 << 20;
// The header extensions that Ronde negotiates for these streams.
const EXTENSION_PATTERN = /sdes:mid|transport-wide-cc|ssrc-audio-level/;
const H264_CODEC = {
  mimeType: "video/H264",
  clockRate: 90000,
  parameters: { "packetization-mode": 1, "profile-level-id": "42e01f" },
};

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
function getCapabilities(router, { type: kind, rtp }) {
  const { codecs, headerExtensions } = router.rtpCapabilities;
  const mimeType = `${kind}/${rtp[0].codec}`;
  const payloadType = codecs.find((codec) => codec.mimeType === mimeType).preferredPayloadType;
  return {
    codecs: codecs.filter((codec) => codec.mimeType === mimeType || codec.parameters.apt === payloadType),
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
    const { codecs, headerExtensions } = getCapabilities(router, section);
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

function formatSection(router, section, encoding) {
  const { type, mid, direction } = section;
  const { codecs, headerExtensions } = getCapabilities(router, section);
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
    if (mimeType === "video/H264") lines.push(`a=fmtp:${id} packetization-mode=1;profile-level-id=42e01f`);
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
  if (member.isRoom) {
    const cameras = producers.filter(({ kind }) => kind === "video");
    producers.unshift(await startComposite(router, cameras, H264_CODEC));
  }
  for (const section of member.offer.media) {
    const index = producers.findIndex(
      ({ kind }) => kind === section.type && section.direction === "recvonly",
    );
    const consumer =
      index < 0
        ? undefined
        : await member.transport.consume({
            producerId: producers.splice(index, 1)[0].id,
            rtpCapabilities: getCapabilities(router, section),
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
      { kind: "video", ...H264_CODEC },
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
    const members = [
      ...(calls.get(join.call_id) ?? []),
      { webSocket, offer: sdpTransform.parse(join.sdp), isRoom: join.view?.layout === "composite" },
    ];
    calls.set(join.call_id, members);
    if (members.length === join.call_size) await startCall(members);
  }),
);
await once(server, "listening");
console.log(JSON.stringify({ port: server.address().port, processId: worker.pid }));
