// One FFmpeg process per composite, between plain RTP transports, as mediasoup's applications run it.
import { spawn } from "node:child_process";
import { setTimeout } from "node:timers/promises";

import { findFreePortPair, IP } from "./ports.js";

const OUTPUT_SSRC = 1234;
const OUTPUT_PAYLOAD_TYPE = 96;
// For FFmpeg to bind its ports before the first keyframes.
const START_DELAY_MS = 1500;
const LISTEN_INFO = { protocol: "udp", ip: IP };
const LISTEN_OPTIONS = { listenInfo: LISTEN_INFO, rtcpListenInfo: LISTEN_INFO, rtcpMux: false };
const processes = [];

process.once("SIGTERM", () => {
  for (const child of processes) child.kill("SIGKILL");
  process.exit();
});

/** Returns the SDP lines with which FFmpeg receives the camera. */
async function forwardCamera(router, producer) {
  const transport = await router.createPlainTransport(LISTEN_OPTIONS);
  const port = await findFreePortPair();
  await transport.connect({ ip: IP, port, rtcpPort: port + 1 });
  const codec = router.rtpCapabilities.codecs.find(({ mimeType }) => mimeType === "video/VP8");
  await transport.consume({
    producerId: producer.id,
    rtpCapabilities: { codecs: [{ ...codec, rtcpFeedback: [] }] },
  });
  const payloadType = codec.preferredPayloadType;
  return [`m=video ${port} RTP/AVP ${payloadType}`, `a=rtpmap:${payloadType} VP8/90000`];
}

/** Returns the producer of a 2 x 2 grid of four 360p cameras, at 1,500 kbps. */
export async function startComposite(router, cameras, codec) {
  const lines = ["v=0", `o=- 1 1 IN IP4 ${IP}`, "s=-", `c=IN IP4 ${IP}`, "t=0 0"];
  for (const camera of cameras) lines.push(...(await forwardCamera(router, camera)));
  const transport = await router.createPlainTransport({ ...LISTEN_OPTIONS, comedia: true });
  const filter = [
    ...cameras.map((_, index) => `[0:${index}]setpts=N/30/TB[${index}v]`),
    "[0v][1v][2v][3v]xstack=inputs=4:layout=0_0|w0_0|0_h0|w0_h0",
  ].join(";");
  const command = [
    "-v error -protocol_whitelist pipe,udp,rtp -threads 1 -analyzeduration 500000 -f sdp -i -",
    `-filter_complex_threads 1 -filter_complex ${filter} -r 30`,
    "-c:v libx264 -preset superfast -tune zerolatency -profile:v baseline -threads 1 -g 3000",
    "-b:v 1500k -maxrate 1500k -bufsize 1500k",
    `-f rtp -ssrc ${OUTPUT_SSRC} -payload_type ${OUTPUT_PAYLOAD_TYPE}`,
    `rtp://${IP}:${transport.tuple.localPort}?rtcpport=${transport.rtcpTuple.localPort}&pkt_size=1200`,
  ];
  const child = spawn("ffmpeg", command.join(" ").split(" "), { stdio: ["pipe", "ignore", "inherit"] });
  processes.push(child);
  child.stdin.end(lines.join("\n"));
  await setTimeout(START_DELAY_MS);
  return transport.produce({
    kind: "video",
    rtpParameters: {
      codecs: [{ ...codec, payloadType: OUTPUT_PAYLOAD_TYPE }],
      encodings: [{ ssrc: OUTPUT_SSRC }],
    },
  });
}
