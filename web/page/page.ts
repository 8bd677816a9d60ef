import { type CallPreview, fetchCallPreview, RondeError } from "../sdk/src/index.js";
import { getElement, showText } from "./dom.js";
import { isFinalError, showEndScreen } from "./end_screen.js";
import { Meeting } from "./meeting.js";
import { NodeList } from "./node_list.js";

const PREVIEW_INTERVAL_MS = 5000;
const MISSING_TOKEN_TEXT =
  "the URL has no token. Create one: ronde token create --url --call ID --identity NAME";

const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
const nodes = new NodeList();

/** Opens the lobby, and with it the devices, once the link has proved valid. Then keeps the lobby current. */
async function runLobby(): Promise<void> {
  document.body.dataset.state = "checking";
  showText("status", "Checking the link");
  let meeting: Meeting | undefined;
  do {
    const result: CallPreview | RondeError = await nodes
      .runOnAnyNode((url) => fetchCallPreview(url, token))
      .catch((error: RondeError) => error);
    if (meeting && !meeting.needsPreview) return;
    if (!(result instanceof RondeError)) {
      nodes.setStandbyUrls(result.standbyUrls);
      meeting ??= new Meeting(token, nodes, result);
      meeting.showPreview(result);
    } else if (isFinalError(result)) {
      return meeting ? meeting.close(result) : showEndScreen(result);
    } else {
      meeting?.showPreview(undefined);
    }
    if (!meeting?.isJoining)
      showText("warning", result instanceof RondeError ? "The service cannot be reached. Trying again." : "");
    await new Promise((resolve) => setTimeout(resolve, PREVIEW_INTERVAL_MS));
  } while (!meeting || meeting.needsPreview);
}

getElement("rejoin").onclick = runLobby;
addEventListener("hashchange", () => location.reload());
for (const id of ["error", "move-notice"])
  addEventListener("click", () => showText(id, ""), { capture: true });
if (token) void runLobby();
else showEndScreen(new RondeError("unauthenticated", MISSING_TOKEN_TEXT));
