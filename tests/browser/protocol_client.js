// Runs in a page. Speaks the signalling protocol directly, so that a test controls the codec and its layers.

import { createCameraTrack, readPictureNumber } from "./numbered_pictures.js";

const [WIDTH, HEIGHT, FRAME_RATE] = [1024, 576, 20];
const BITRATES_KBPS = [120, 350, 900];

function preferCodecs(transceiver, names) {
  const { codecs } = RTCRtpReceiver.getCapabilities("video");
  const findCodecs = (name) => codecs.filter(({ mimeType }) => mimeType === `video/${name}`);
  transceiver.setCodecPreferences([...names, "rtx"].flatMap(findCodecs));
}

class ProtocolClient {
  connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  lastMessages = {};
  #socket;

  async join(url, describeSources) {
    await this.connection.setLocalDescription();
    this.#socket = new WebSocket(`ws://${new URL(url).host}/v1/signal`);
    await new Promise((resolve) => (this.#socket.onopen = resolve));
    const token = new URLSearchParams(new URL(url).hash.slice(1)).get("token");
    const { sdp } = this.connection.localDescription;
    const view = { layout: "manual", subscriptions: [] };
    this.send({ type: "join", version: 1, token, sdp, sources: describeSources(), view });
    const joined = await new Promise((resolve, reject) => {
      this.#socket.onmessage = ({ data }) => {
        const message = JSON.parse(data);
        this.lastMessages[message.type] = message;
        if (message.type === "joined") resolve(message);
        if (message.type === "error") reject(new Error(message.message));
      };
    });
    await this.connection.setRemoteDescription({ type: "answer", sdp: joined.sdp });
  }

  send(message) {
    this.#socket.send(JSON.stringify(message));
  }

  /** Returns the first RTP stream of `type` and `kind`, with the MIME type of its codec. */
  async getStats(type, kind) {
    const report = await this.connection.getStats();
    const entry = [...report.values()].find((entry) => entry.type === type && entry.kind === kind);
    return { ...entry, mimeType: report.get(entry?.codecId)?.mimeType };
  }
}

class Sender extends ProtocolClient {
  /** Publishes three layers: as simulcast if `scalabilityMode` has one spatial layer, else in one encoding. */
  async publishCamera(url, codec, scalabilityMode) {
    const isSimulcast = scalabilityMode.startsWith("L1");
    const layers = BITRATES_KBPS.map((bitrateKbps, index) => ({
      ...(isSimulcast && { rid: `r${index}` }),
      width: WIDTH >> (2 - index),
      height: HEIGHT >> (2 - index),
      frame_rate: FRAME_RATE,
      temporal_layers: Number(scalabilityMode[3]),
      bitrate_kbps: bitrateKbps,
    }));
    const sendEncodings = isSimulcast
      ? layers.map(({ rid, height, bitrate_kbps }) => ({
          rid,
          scalabilityMode,
          scaleResolutionDownBy: HEIGHT / height,
          maxBitrate: 1000 * bitrate_kbps,
        }))
      : [{ scalabilityMode, scaleResolutionDownBy: 1 }];
    this.transceiver = this.connection.addTransceiver(createCameraTrack(WIDTH, HEIGHT, FRAME_RATE), {
      direction: "sendonly",
      sendEncodings,
    });
    preferCodecs(this.transceiver, [codec]);
    await this.join(url, () => [{ kind: "camera", mid: this.transceiver.mid, layers }]);
    await this.setParameters({ degradationPreference: "maintain-resolution" });
  }

  setParameters(parameters, encoding = {}) {
    const { sender } = this.transceiver;
    const current = sender.getParameters();
    Object.assign(current.encodings[0], encoding);
    return sender.setParameters({ ...current, ...parameters });
  }

  /** Publishes a tone whose volume `this.gain` controls. */
  async publishMicrophone(url) {
    const context = new AudioContext();
    const [oscillator, volume] = [context.createOscillator(), context.createGain()];
    const { stream } = oscillator.connect(volume).connect(context.createMediaStreamDestination());
    oscillator.start();
    this.gain = volume.gain;
    const transceiver = this.connection.addTransceiver(stream.getTracks()[0], { direction: "sendonly" });
    await this.join(url, () => [{ kind: "microphone", mid: transceiver.mid }]);
  }
}

class Viewer extends ProtocolClient {
  /** The number and the height of each displayed picture. */
  pictures = [];

  async connect(url, codecs) {
    const audio = this.connection.addTransceiver("audio", { direction: "recvonly" });
    const slot = this.connection.addTransceiver("video", { direction: "recvonly" });
    preferCodecs(slot, codecs);
    const video = document.body.appendChild(document.createElement("video"));
    Object.assign(video, { autoplay: true, muted: true, srcObject: new MediaStream([slot.receiver.track]) });
    const recordPicture = (_, { height }) => {
      this.pictures.push({ number: readPictureNumber(video), height });
      video.requestVideoFrameCallback(recordPicture);
    };
    // In the first callback, `drawImage` may still draw nothing.
    video.requestVideoFrameCallback(() => video.requestVideoFrameCallback(recordPicture));
    this.audioElement = Object.assign(new Audio(), {
      autoplay: true,
      srcObject: new MediaStream([audio.receiver.track]),
    });
    await this.join(url, () => []);
  }

  subscribe(height, frameRate) {
    const subscription = { source: this.lastMessages.call.sources[0].source, height, frame_rate: frameRate };
    this.send({ type: "view", view: { layout: "manual", subscriptions: [subscription] } });
  }
}

void Object.assign(window, { sender: new Sender(), viewer: new Viewer() });
