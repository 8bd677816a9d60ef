// Runs in a page.

// Runs in a worker.
function transformFrames() {
  self.onrtctransform = ({ transformer: { readable, writable, options } }) => {
    const pictureIndexes = new Map();
    const transform = (frame, controller) => {
      if (!pictureIndexes.has(frame.timestamp)) pictureIndexes.set(frame.timestamp, pictureIndexes.size + 1);
      if (pictureIndexes.get(frame.timestamp) % options.interval !== 0) controller.enqueue(frame);
    };
    readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable);
  };
}

/** Makes the video senders of later connections discard all layers of every `interval`-th picture. */
export function discardEncodedFrames(interval) {
  const worker = new Worker(URL.createObjectURL(new Blob([`(${transformFrames})()`])));
  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (...values) {
    const transceiver = addTransceiver.apply(this, values);
    if (transceiver.receiver.track.kind === "video" && transceiver.direction === "sendonly")
      transceiver.sender.transform = new RTCRtpScriptTransform(worker, { interval });
    return transceiver;
  };
}
