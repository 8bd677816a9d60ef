// Runs in a page: a small application on the SDK that records its events and the pictures that it shows.

import { connect, fetchCallPreview, Room } from "ronde-client";

import { measureSlide, readSlideNumber, Slides } from "./slides.js";
import { discardEncodedFrames } from "./discarded_frames.js";
import { createCameraTrack, readPictureNumber } from "./numbered_pictures.js";

const RECORDED_EVENTS = [
  "serverMuteChanged",
  "participantConnected",
  "participantDisconnected",
  "microphoneChanged",
  "trackPublished",
  "trackUnpublished",
  "activeSpeakerChanged",
  "dataReceived",
  "serverDataReceived",
  "recordingChanged",
  "trackDowngraded",
  "trackRefused",
  "lateTilesChanged",
  "reconnecting",
  "reconnected",
  "disconnected",
];

function describeArgument(value) {
  if (Array.isArray(value)) return value.map(describeArgument).join();
  return (
    value?.identity ?? value?.participant?.identity ?? value?.source ?? value?.reason ?? value?.code ?? value
  );
}

function captureImage(video) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 90 });
  canvas.getContext("2d").drawImage(video, 0, 0, canvas.width, canvas.height);
  return canvas.toDataURL("image/jpeg");
}

class Application {
  /** Each as its name and its arguments, such as "participantConnected alice". */
  events = [];
  picturesByIdentity = {};
  videosByIdentity = {};
  offerCount = 0;
  discardEncodedFrames = discardEncodedFrames;
  measureSlide = measureSlide;
  readSlideNumber = readSlideNumber;

  constructor() {
    const { setLocalDescription } = RTCPeerConnection.prototype;
    RTCPeerConnection.prototype.setLocalDescription = function (description) {
      ++app.offerCount;
      return setLocalDescription.call(this, description);
    };
    document.body.replaceChildren();
  }

  /** With several `tokens`, the SDK gets a function that returns them in turn. */
  async join({
    url,
    tokens,
    cameraHeight = 720,
    hasCameraNoise,
    hasMicrophone = true,
    displayHeight = 180,
    ...options
  }) {
    // Tests identify a layer by its height, which a browser would reduce on a busy machine.
    const room = (this.room = new Room({
      degradationPreference: "maintain-resolution",
      ...options,
    }));
    for (const name of RECORDED_EVENTS)
      room.on(name, (...values) =>
        this.events.push([name, ...values.map(describeArgument)].join(" ").trim()),
      );
    room.on("trackPublished", (track, { identity }) =>
      this.showTrack(track, track.source === "screen" ? `${identity}:screen` : identity, displayHeight),
    );
    room.on("trackUnpublished", (track) => track.detach().forEach((video) => video.remove()));
    if (cameraHeight) this.publishCamera(cameraHeight, hasCameraNoise);
    if (hasMicrophone) await this.publishTone();
    this.connectTime = performance.now();
    await room.connect(url, tokens.length > 1 ? async () => tokens.shift() : tokens[0]);
  }

  /** Firefox's fake microphone is a constant tone. Chromium's is silent between short beeps. */
  async publishTone() {
    const { localParticipant } = this.room;
    if (navigator.userAgent.includes("Firefox/"))
      return localParticipant.setMicrophoneEnabled(true, {
        noiseSuppression: false,
        echoCancellation: false,
      });
    const context = new AudioContext();
    const oscillator = context.createOscillator();
    oscillator.start();
    const { stream } = oscillator.connect(context.createMediaStreamDestination());
    localParticipant.publishTrack("microphone", stream.getTracks()[0]);
  }

  publishCamera(height, hasNoise) {
    this.room.localParticipant.publishTrack(
      "camera",
      createCameraTrack((height * 16) / 9, height, 20, hasNoise),
    );
  }

  shareSlides(width, height, isStatic) {
    this.slides = new Slides(width, height, isStatic);
    this.room.localParticipant.publishTrack("screen", this.slides.track);
  }

  showTrack(track, identity, height) {
    const video = (this.videosByIdentity[identity] = document.body.appendChild(track.attach()));
    const pictures = (this.picturesByIdentity[identity] ??= []);
    video.style.cssText = "position: fixed; top: 0; left: 0";
    this.resizeVideo(identity, height);
    const readNumber = track.source === "screen" ? readSlideNumber : readPictureNumber;
    const recordPicture = (_, { height }) => {
      // In the first callback for a stream, `drawImage` may still draw nothing.
      const number = video.srcObject === video.recordedStream ? readNumber(video) : undefined;
      video.recordedStream = video.srcObject;
      pictures.push({
        number,
        height,
        time: performance.now(),
        unixTime: Date.now(),
        ...(number === null && { image: captureImage(video) }),
      });
      video.requestVideoFrameCallback(recordPicture);
    };
    video.requestVideoFrameCallback(recordPicture);
  }

  resizeVideo(identity, height) {
    Object.assign(this.videosByIdentity[identity].style, {
      width: `${(height * 16) / 9}px`,
      height: `${height}px`,
    });
  }

  async getStats(type, kind) {
    return [...(await this.room.getStats()).values()].filter(
      (entry) => entry.type === type && entry.kind === kind,
    );
  }
}

Object.assign(window, { app: new Application(), connect, fetchCallPreview });
