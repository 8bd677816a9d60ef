/** `code` is that of the node's `error` message. A connection failure has the code "unavailable". */
export class RondeError extends Error {
  override readonly name = "RondeError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}
