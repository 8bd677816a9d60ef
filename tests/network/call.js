import { MEDIA_PORTS, Site } from "./test_network.js";

// nftables expressions.
export const UDP = "meta l4proto udp";
export const ICE_TCP = `tcp sport ${MEDIA_PORTS}`;
export const IPV4_MEDIA = `meta nfproto ipv4 th sport ${MEDIA_PORTS}`;
export const IPV6_MEDIA = `meta nfproto ipv6 th sport ${MEDIA_PORTS}`;
export const MOST_UDP = `${UDP} numgen random mod 100 lt 70`;

/** Starts a call between a browser in the private network and one whose firewall drops `dropped`. */
export async function startCall(context, dropped, siteOptions) {
  const site = await Site.start(context, siteOptions);
  const host = await site.addHost();
  for (const match of dropped) host.dropInput(match);
  const [inside, outside] = await Promise.all([site.join(0), site.join(1, host)]);
  return { site, host, inside, outside };
}
