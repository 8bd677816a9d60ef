import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { waitUntilPasses } from "../browser/wait.js";
import { SITE_IP } from "./test_site.js";

export const PROXY_ADDRESS = `${SITE_IP}:5060`;

/** Starts Kamailio with the manual's configuration, and returns its address. */
export async function startProxy(site, nodeIds, trunkIp = SITE_IP) {
  const { directory } = site.cluster;
  const manual = readFileSync(new URL("../../docs/operate/deployment.md", import.meta.url), "utf8");
  writeFileSync(
    join(directory, "dispatcher.list"),
    nodeIds.map((nodeId) => `1 sip:${site.getSipAddress(nodeId)}\n`).join(""),
  );
  await startKamailio(
    site,
    manual
      .match(/```text\n(listen=udp.*?)```/s)[1]
      .replace("10.0.2.1:5060", PROXY_ADDRESS)
      .replace("10.0.2.9", trunkIp)
      .replace("/etc/kamailio", directory),
  );
  return PROXY_ADDRESS;
}

/** `configuration` must listen on `PROXY_ADDRESS`. Returns a function that returns the log so far. */
export async function startKamailio(site, configuration) {
  const { directory } = site.cluster;
  const configurationFile = join(directory, "kamailio.cfg");
  writeFileSync(configurationFile, configuration);
  const proxy = spawn(
    "/usr/sbin/kamailio",
    ["-DD", "-E", "-n", "1", "-Y", directory, "-f", configurationFile],
    {
      stdio: ["ignore", "ignore", "pipe"],
    },
  );
  let log = "";
  proxy.stderr.on("data", (data) => (log += data)).pipe(process.stderr, { end: false });
  site.cluster.browsers.push({
    async close() {
      if (proxy.kill()) await once(proxy, "exit");
    },
  });
  await waitUntilPasses(() =>
    assert.ok(execFileSync("ss", ["--udp", "--listening", "--numeric"]).includes(`${PROXY_ADDRESS} `)),
  );
  return () => log;
}
