import { createSocket } from "node:dgram";
import { once } from "node:events";

export const IP = "127.0.0.1";

/** Rejects if `requestedPort` is in use. */
export async function findFreePort(requestedPort = 0) {
  const socket = createSocket("udp4").bind(requestedPort, IP);
  await once(socket, "listening");
  const { port } = socket.address();
  await once(socket.close(), "close");
  return port;
}

/** Returns a port for RTP, whose successor is free for RTCP. */
export async function findFreePortPair() {
  const port = await findFreePort();
  return findFreePort(port + 1).then(() => port, findFreePortPair);
}
