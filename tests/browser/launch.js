import { execFileSync } from "node:child_process";

export const CHROMIUM =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();

/** For Puppeteer, which also drives an unpatched Firefox. */
export const LAUNCH_OPTIONS = {
  chromium: {
    executablePath: CHROMIUM,
    args: ["--no-sandbox", "--disable-gpu", "--disable-quic", "--autoplay-policy=no-user-gesture-required"],
  },
  firefox: {
    browser: "firefox",
    executablePath: execFileSync("which", ["firefox-esr"], { encoding: "utf8" }).trim(),
    extraPrefsFirefox: {
      "media.autoplay.default": 0,
      "media.gmp-manager.updateEnabled": false,
      "media.navigator.permission.disabled": true,
      "media.navigator.streams.fake": true,
      "media.peerconnection.ice.obfuscate_host_addresses": false,
      "network.manage-offline-status": false,
    },
  },
};
