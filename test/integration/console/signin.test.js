// A person signs in at a real OpenID Connect provider, to the console and to the command line.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
// @ts-expect-error The package has no types.
import Provider from "oidc-provider";
import { otherOrigins, scenario } from "./browser.js";
import { api, cluster, createRoot, nodesOf } from "./cluster.js";

const node = nodesOf("authority")[0]?.url ?? "";
const home = mkdtempSync(join(tmpdir(), "signin-"));
const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
otherOrigins.push(issuer);

let [person, lifetime, renewals] = ["ann", 3600, 0];
const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "rootfence",
      application_type: "native",
      token_endpoint_auth_method: "none",
      grant_types: ["authorization_code", "refresh_token"],
      redirect_uris: [`${node}/console/`, "http://127.0.0.1/callback"],
    },
  ],
  clientBasedCORS: () => true,
  claims: { openid: ["sub"], email: ["email"] },
  conformIdTokenClaims: false,
  features: { devInteractions: { enabled: false } },
  ttl: { IdToken: () => lifetime },
  findAccount: (/** @type {unknown} */ _, /** @type {string} */ sub) => ({
    accountId: sub,
    claims: () => ({ sub, email: `${sub}@example.com` }),
  }),
});
provider.on("grant.success", (/** @type {any} */ { oidc }) => {
  if (oidc.params.grant_type === "refresh_token") renewals++;
  lifetime = 3600;
});
const serve = provider.callback();
server.on("request", async (request, response) => {
  if (!request.url?.startsWith("/interaction/")) return serve(request, response);
  const grant = new provider.Grant({ accountId: person, clientId: "rootfence" });
  grant.addOIDCScope("openid email offline_access");
  const result = { login: { accountId: person }, consent: { grantId: await grant.save() } };
  await provider.interactionFinished(request, response, result);
});

/** @param {string} line */
const rootfence = (line, key = "") =>
  promisify(execFile)(process.env.ROOTFENCE_PROGRAM ?? "", line.split(" "), {
    cwd: home,
    env: { HOME: home, ROOTFENCE_CLUSTER: node, ROOTFENCE_KEY: key },
    timeout: 120_000,
  });

async function trustStaff() {
  const who = "--subject ann --name-claim email --role revoker --sign-in --scope email,offline_access";
  await rootfence(`identity trust staff --issuer ${issuer} --audience rootfence ${who}`, cluster.operatorKey);
  while (!(await api("Cluster/ListSignIns", {})).signIns[0]?.tokenUrl) await sleep(20);
}

after(() => {
  server.close().closeAllConnections();
  rmSync(home, { recursive: true });
});

scenario("a person signs in to the console, and returns to the page that was asked for", async (tab) => {
  await trustStaff();
  await createRoot("nightly", ["tickets"]);
  await tab.openRoot("nightly");
  await tab.press("Continue with staff");
  await tab.sees("staff/ann@example.com");
  assert.equal(await tab.page.evaluate(() => location.href), `${node}/console/#/root?root=nightly`);
  await tab.page.context().clearCookies();
});

scenario("the command line signs in and renews its token, and the audit log names the person", async (tab) => {
  lifetime = 1;
  const login = rootfence("login");
  for await (const line of createInterface({ input: login.child.stderr ?? assert.fail() })) {
    if (!line.includes("code_challenge")) continue;
    otherOrigins.push(new URL(new URL(line).searchParams.get("redirect_uri") ?? "").origin);
    await tab.page.goto(line.trim());
  }
  assert.match((await login).stdout, /signed in as staff\/ann@example.com/);
  await sleep(1000); // A short command renews only a token that has expired.
  await rootfence("revoke nightly --reason done --yes");
  assert.equal(renewals, 1);
  assert.match((await rootfence("audit --actor staff/ann@example.com", cluster.operatorKey)).stdout, /nightly/);
  await rootfence("logout");
  await assert.rejects(rootfence("identity whoami"), /needs an API key/);
  await tab.page.context().clearCookies();
});

scenario("a stranger and a planted code are refused, and a key still works", async (tab) => {
  person = "bob";
  await tab.page.goto(`${node}/console/?code=planted&state=x`);
  await tab.sees("did not begin in this tab");
  await tab.press("Continue with staff");
  await tab.sees("does not accept the token");
  await tab.offer(cluster.operatorKey);
  await tab.control("Sign out").waitFor();
  await tab.page.context().clearCookies();
});
