import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { SdkClient } from "../browser/sdk_client.js";
import { BaresipRoom } from "./baresip_room.js";
import { Site } from "./test_site.js";
test("k", async (context) => {
  const site = await Site.start(context, ["--nodes=1"]);
  const a = await SdkClient.join(site.cluster, 0, "alice", {
    cameraHeight: 0,
    hasMicrophone: false,
    displayHeight: 360,
  });
  await BaresipRoom.dial(site, 0, "red", { audioCodec: "PCMU" });
  await a.waitForPictures("red");
  const out = [];
  for (let i = 0; i < 70; ++i) {
    await a.evaluate(() => void (app.videosByIdentity.red.style.display = "none"));
    await setTimeout(1800 + Math.random() * 100);
    const t = Date.now();
    await a.evaluate(() => void (app.videosByIdentity.red.style.display = ""));
    await a.waitForPictures("red", undefined, 2);
    out.push(Date.now() - t);
  }
  console.log("TIMES", out.sort((a, b) => a - b).join(" "));
});
