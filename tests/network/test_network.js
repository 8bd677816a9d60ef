import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { Cluster } from "../browser/cluster.js";
import { CHROMIUM, Participant } from "../browser/participant.js";
import { waitUntilPasses } from "../browser/wait.js";

export const PRIVATE_IP = "10.0.0.2";
export const EXTERNAL_IP = "203.0.113.2";
export const IPV6 = "2001:db8::2";
export const TURN_IP = "10.0.0.5";
export const TURN_PORT = 3478;
const TURN_TLS_PORT = 5349;
/** Those of two nodes in an otherwise unused namespace. */
export const MEDIA_PORTS = "20002-20003";

export function runShell(script, commandPrefix = []) {
  const [command, ...commandArguments] = [...commandPrefix, "sh", "-ec", script];
  execFileSync(command, commandArguments, { stdio: "inherit" });
}

// The process's own namespace is the private network. Other hosts reach its IPv4 address only through NAT.
// From inside, the external address works for HTTPS but not for media.
assert.ok(process.env.RONDE_TEST_NAMESPACE, "run this in a new network namespace, with tests/browser/run");
runShell(`
  ip address add ${TURN_IP}/24 dev lan
  ip address add ${IPV6}/64 dev lan nodad
  nft 'table ip gateway {
    chain block { type filter hook prerouting priority raw; iifname "wan*" ip daddr ${PRIVATE_IP} drop; }
    chain inbound { type nat hook prerouting priority dstnat; ip daddr ${EXTERNAL_IP} dnat to ${PRIVATE_IP}; }
    chain hairpin {
      type nat hook output priority -100; ip daddr ${EXTERNAL_IP} tcp dport != ${MEDIA_PORTS} dnat to ${PRIVATE_IP};
    }
  }'`);

let hostCount = 0;

/** A network namespace outside the NAT, with IPv4 and IPv6. */
class ClientHost {
  #index = ++hostCount;
  #commandPrefix;

  static async create(site) {
    const host = new ClientHost();
    const holder = site.spawn("unshare", ["--net", "sh", "-c", "echo; exec sleep infinity"]);
    await once(holder.stdout, "data");
    host.#commandPrefix = ["nsenter", `--net=/proc/${holder.pid}/ns/net`];
    const [ipv4, ipv6, link] = [`10.1.${host.#index}.`, `2001:db8:${host.#index}::`, `wan${host.#index}`];
    runShell(`
      ip link add name ${link} type veth peer name eth0 netns ${holder.pid}
      ip address add ${ipv4}1/24 dev ${link}
      ip address add ${ipv6}1/64 dev ${link} nodad
      ip link set ${link} up`);
    host.runShell(`
      echo 0 >/proc/sys/net/ipv6/conf/eth0/accept_dad
      ip link set lo up
      ip address add ${ipv4}2/24 dev eth0
      ip address add ${ipv6}2/64 dev eth0 nodad
      ip link set eth0 up
      ip route add default via ${ipv4}1
      ip route add default via ${ipv6}1
      nft 'table inet firewall { chain input { type filter hook input priority 0; }; }'`);
    host.chromiumPath = join(site.directory, `chromium-${host.#index}`);
    const script = `#!/bin/sh\nexec ${host.#commandPrefix.join(" ")} '${CHROMIUM}' "$@"\n`;
    writeFileSync(host.chromiumPath, script, { mode: 0o755 });
    return host;
  }

  runShell(script) {
    runShell(script, this.#commandPrefix);
  }

  /** Drops the incoming packets that match the nftables expression `match`. */
  dropInput(match) {
    this.runShell(`nft 'add rule inet firewall input ${match} drop'`);
  }

  limitDownlink(rateKbps) {
    runShell(`tc qdisc replace dev wan${this.#index} root tbf rate ${rateKbps}kbit burst 4k latency 200ms`);
  }

  /** Replaces the IPv4 address, as a move from Wi-Fi to a cellular network does. */
  changeAddress() {
    const prefix = `10.1.${this.#index}.`;
    this.runShell(`
      ip address delete ${prefix}2/24 dev eth0
      ip address add ${prefix}3/24 dev eth0
      ip route replace default via ${prefix}1`);
  }
}

/** A two-node cluster behind one-to-one NAT, with IPv6, HTTPS and a TURN server. */
export class Site {
  directory = mkdtempSync(join(tmpdir(), "ronde-network-"));
  certificateFile = join(this.directory, "certificate.pem");
  keyFile = join(this.directory, "key.pem");
  #processes = [];

  static async start(
    testContext,
    { mediaThreadCount = 2, hasIpv6 = true, hasTurn = false, upArguments } = {},
  ) {
    const site = new Site();
    testContext.after(() => {
      for (const process of site.#processes) process.kill("SIGKILL");
      rmSync(site.directory, { recursive: true });
    });
    site.createCertificate();
    site.cluster = await Cluster.start(testContext, [
      "--nodes=2",
      `--media-threads=${mediaThreadCount}`,
      ...(upArguments ?? [
        `--ip=${PRIVATE_IP}`,
        ...(hasIpv6 ? [`--ip=${IPV6}`] : []),
        `--external-ip=${EXTERNAL_IP}`,
        `--tls-certificate=${site.certificateFile}`,
        `--tls-key=${site.keyFile}`,
      ]),
      ...(hasTurn ? site.#startTurnServer() : []),
    ]);
    return site;
  }

  /** The process is killed when the test ends. */
  spawn(command, commandArguments, options) {
    const process = spawn(command, commandArguments, { stdio: ["pipe", "pipe", "inherit"], ...options });
    this.#processes.push(process);
    return process;
  }

  createCertificate() {
    const options = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=ronde";
    const files = ["-keyout", this.keyFile, "-out", this.certificateFile];
    const name = ["-addext", `subjectAltName=IP:${EXTERNAL_IP},IP:${TURN_IP}`];
    execFileSync("openssl", ["req", ...options.split(" "), ...files, ...name], { stdio: "pipe" });
  }

  addHost() {
    return ClientHost.create(this);
  }

  /** Without `host`, the browser runs in the private network. It trusts only the site's certificate. */
  getLaunchOptions(host) {
    const { publicKey } = new X509Certificate(readFileSync(this.certificateFile));
    const hash = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
    const args = [`--ignore-certificate-errors-spki-list=${hash.digest("base64")}`, "--no-proxy-server"];
    return { executablePath: host?.chromiumPath, args };
  }

  /** Joins as guest-1 on node 0, or as guest-2 on node 1. */
  join(nodeIndex, host) {
    const color = ["red", "blue"][nodeIndex];
    return Participant.join(
      this.cluster,
      this.cluster.joinUrls[nodeIndex],
      color,
      this.getLaunchOptions(host),
    );
  }

  createToken(identity) {
    return this.cluster.createToken(identity);
  }

  async getNodeStatus(nodeIndex) {
    const readFile = (name) => readFileSync(join(this.cluster.directory, "ronde-data", name), "utf8");
    const address = readFile(`node-${nodeIndex}.toml`).match(/^http_address = "(.*)"/m)[1];
    const headers = { Authorization: `Bearer ${readFile("keys.toml").match(/^api_key = "(.*)"/m)[1]}` };
    return (await fetch(`http://${address}/v1/node`, { headers })).json();
  }

  // The settings are those of docs/operate/network.md. Returns the options of `ronde up`.
  #startTurnServer() {
    const secretFile = join(this.directory, "turn-secret");
    writeFileSync(secretFile, "0123456789abcdef\n");
    const settings = [
      ...["use-auth-secret", "static-auth-secret=0123456789abcdef", "realm=ronde", "no-tcp-relay"],
      ...[
        "denied-peer-ip=0.0.0.0-255.255.255.255",
        "denied-peer-ip=::-ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff",
      ],
      ...[
        `allowed-peer-ip=${PRIVATE_IP}`,
        `listening-ip=${TURN_IP}`,
        `relay-ip=${TURN_IP}`,
        "relay-threads=1",
      ],
      ...["no-cli", "no-dtls", "log-file=stdout", "pidfile=turn.pid", "db=turn.db"],
      ...[`cert=${this.certificateFile}`, `pkey=${this.keyFile}`, `tls-listening-port=${TURN_TLS_PORT}`],
    ];
    const options = settings.map((setting) => `--${setting}`);
    this.spawn("turnserver", ["-n", ...options], { cwd: this.directory, stdio: "ignore" });
    const url = `turn:${TURN_IP}:${TURN_PORT}`;
    const urls = [url, `${url}?transport=tcp`, `turns:${TURN_IP}:${TURN_TLS_PORT}?transport=tcp`];
    return [...urls.map((turnUrl) => `--turn-url=${turnUrl}`), `--turn-secret-file=${secretFile}`];
  }
}

/** Waits until the participant's selected candidate pair is, for example, "udp 10.0.0.2", and has media. */
export async function waitForPath(participant, expectedPath) {
  await waitUntilPasses(async () => {
    const actualPath = await participant.page.evaluate(async () => {
      const stats = await peerConnection.getStats();
      const transport = [...stats.values()].find((entry) => entry.type === "transport");
      const pair = stats.get(transport.selectedCandidatePairId);
      const [local, remote] = [stats.get(pair.localCandidateId), stats.get(pair.remoteCandidateId)];
      return `${local.relayProtocol ? `turn-${local.relayProtocol}` : remote.protocol} ${remote.address}`;
    });
    assert.equal(actualPath.replace(/[[\]]/g, ""), expectedPath);
  });
  await participant.waitForMedia();
}
