// Gives each test a tab of its own, and fails it on a script error, a breach of the policy, or a key out of place.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { cluster, nodesOf } from "./cluster.js";

/** @import {Locator, Page} from "playwright-core" */

// It only ends a test that hangs.
const PATIENCE_MS = 120_000;

const origin = nodesOf("authority")[0]?.url ?? "";
const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ],
});
after(() => browser.close());

/** The other servers of its own that a test may send the browser to. @type {string[]} */
export const otherOrigins = [];

export class Tab {
  /** @param {Page} page */
  constructor(page) {
    this.page = page;
  }

  /** @param {string} address what follows "#/" */
  open = (address) => this.page.goto(`${origin}/console/#/${address}`);

  /** @param {string} root */
  openRoot = (root) => this.open(`root?${new URLSearchParams({ root })}`);

  /** @param {string} key */
  async offer(key) {
    await this.type("API key", key);
    await this.press("Sign in");
  }

  async signIn(key = cluster.operatorKey) {
    await this.open("roots");
    await this.offer(key);
    await this.control("Sign out").waitFor();
  }

  /** @param {string} label @param {string} text */
  type = (label, text) => this.page.getByLabel(label).fill(text);

  /** @param {string} name */
  control = (name) => this.page.getByRole("button", { name }).or(this.page.getByRole("link", { name }));

  /** @param {string} name */
  press = (name) => this.control(name).first().click();

  /** @param {string} title */
  card = (title) => this.page.locator(`section[aria-label^="${title}"]`);

  /** @param {string | RegExp} text */
  sees = (text) => this.page.getByText(text).first().waitFor();

  /** Waits for a row of a card that has all these texts. @param {string} title @param {(string | RegExp)[]} texts */
  seesRow = (title, ...texts) =>
    texts
      .reduce(
        (/** @type {Locator} */ rows, hasText) => rows.filter({ hasText }),
        this.card(title).locator("tbody tr, li"),
      )
      .first()
      .waitFor();

  /** @param {string} reason @param {number} roots */
  async confirm(reason, roots) {
    await this.type("Reason", reason);
    if (roots > 1) await this.type("to confirm", String(roots));
    await this.press(`Revoke ${roots.toLocaleString("en")} root`);
  }

  /** Downloads the certificate that is shown. */
  async download() {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.press("Download")]);
    return { name: download.suggestedFilename(), path: await download.path() };
  }

  /** Saves the page, or its top as far as the end of a card. @param {string} name @param {string} [lastCard] */
  async screenshot(name, lastCard) {
    if (!process.env.SCREENSHOTS) return;
    await this.page.mouse.move(0, 0);
    await this.page.evaluate(() => scrollTo(0, 0));
    const box = lastCard && (await this.card(lastCard).boundingBox());
    const clip = box ? { x: 0, y: 0, width: 2 * box.x + box.width, height: box.y + box.height + 13 } : undefined;
    await this.page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true, clip });
  }
}

/** @param {string} name @param {(tab: Tab) => Promise<void>} steps */
export function scenario(name, steps) {
  test(name, async (t) => {
    const context = await browser.newContext({ viewport: { width: 1240, height: 700 } });
    t.after(() => context.close());
    context.setDefaultTimeout(PATIENCE_MS);
    const page = await context.newPage();
    /** @type {string[]} */
    const faults = [];
    /** @param {string} url */
    const isOurs = (url) => [origin, ...otherOrigins].some((ours) => url.includes(`${ours}/`));
    /** @param {string} url */
    const checkURL = (url) => (!isOurs(url) || url.includes("rfk_")) && faults.push(`went to ${url}`);
    page.on("request", (request) => checkURL(request.url()));
    page.on("framenavigated", (frame) => checkURL(frame.url()));
    page.on("pageerror", (error) => faults.push(error.message));
    page.on(
      "console",
      (message) => /Content.Security.Policy|Trusted/.test(message.text()) && faults.push(message.text()),
    );
    try {
      await steps(new Tab(page));
    } catch (error) {
      t.diagnostic(
        `${faults.join("\n")}\nthe page showed:\n${(await page.locator("body").innerText()).slice(0, 3000)}`,
      );
      throw error;
    }
    assert.deepEqual(faults, []);
    assert.deepEqual(await context.storageState(), { cookies: [], origins: [] });
  });
}

export const PHONE = { width: 390, height: 800 };

/** Checks that nothing lies beyond the right edge of the screen. @param {Tab} tab @param {string} name */
export async function fits(tab, name) {
  const outside = await tab.page.evaluate(() =>
    [...document.querySelectorAll("body *")]
      .filter((element) => element.getBoundingClientRect().right > innerWidth)
      .map((element) => `${element.tagName} ${element.textContent}`),
  );
  await tab.screenshot(name);
  assert.deepEqual(outside, []);
}
