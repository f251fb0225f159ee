import { call, session } from "./api.js";
import { el, fill } from "./dom.js";
import { go } from "./links.js";
import { finishSignIn, isReturning, startSignIn } from "./oidc.js";
import { button, card, failure, field, form, muted } from "./widgets.js";

/** @param {HTMLElement} page @param {AbortSignal} signal @param {unknown} refusal */
export function signInPage(page, signal, refusal) {
  const input = el("input", { type: "password", required: true, autocomplete: "off", placeholder: "rfk_…" });
  const problem = el("div", "slot", refusal !== undefined && failure("The key no longer works.", refusal));
  /** @param {unknown} error */
  const fail = (error) => fill(problem, failure("Could not sign in.", error));
  /** @param {string} key @param {string} [hash] */
  async function enter(key, hash) {
    if (!/^[!-~]+$/.test(key)) throw new Error("A key is rfk_ and 64 hexadecimal digits. Copy it again.");
    // This call works while the authority is down, which is when the cluster's page is needed most.
    const { caller, callerMayRevoke } = await call("Cluster/GetNodeStatus", {}, signal, key);
    session.begin(key, caller, callerMayRevoke);
    go(hash);
  }
  const signIn = () => enter(input.value.trim()).catch(fail);
  const hint = muted(
    "An auditor's key can look, and a revoker's can also revoke. It is kept in this tab until you sign out. ",
    "A cluster from rootfence dev has an operatorKey in its cluster.json.",
  );
  page.className = "narrow";
  const byKey = form("stack", signIn, problem, field("API key", input), el("button", "primary", "Sign in"), hint);
  fill(page, card("Sign in", byKey));
  input.focus();
  if (isReturning()) {
    finishSignIn(signal)
      .then(({ token, hash }) => enter(token, hash))
      .catch(fail);
  }
  // The form for a key waits for neither this call nor any issuer.
  call("Cluster/ListSignIns", {}, signal).then(
    ({ signIns }) =>
      byKey.append(...signIns.map((s) => button(`Continue with ${s.trust}`, () => startSignIn(s).catch(fail)))),
    () => {},
  );
}
