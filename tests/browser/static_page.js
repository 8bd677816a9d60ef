import assert from "node:assert/strict";
import { join } from "node:path";
import { chromium } from "playwright-core";

import { CHROMIUM } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

/** A page without media in its own Chromium. A script error or a violation of its CSP fails the test. */
export class StaticPage {
  requestUrls = [];

  static async open(testContext, url) {
    const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-gpu"] });
    testContext.after(() => browser.close());
    const result = new StaticPage();
    result.page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
    result.page.on("pageerror", (error) => assert.fail(error));
    result.page.on("console", (message) =>
      assert.doesNotMatch(message.text(), /Content Security Policy|attribute/),
    );
    result.page.on("request", (request) => result.requestUrls.push(request.url()));
    await result.page.goto(url);
    return result;
  }

  /** Returns the rendered text, with single spaces between cells and lines. */
  async getText(selector) {
    return (await this.page.locator(selector).allInnerTexts()).join(" ").replace(/\s+/g, " ");
  }

  waitForText(selector, expectedPattern) {
    return waitUntilPasses(async () => assert.match(await this.getText(selector), expectedPattern));
  }

  countElements(selector) {
    return this.page.locator(selector).count();
  }

  async submitText(selector, text) {
    await this.page.fill(selector, text);
    await this.page.press(selector, "Enter");
  }

  async saveScreenshot(name) {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await this.page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
  }
}
