import { call, session } from "./api.js";
import { el, fill } from "./dom.js";
import { go } from "./links.js";
import { card, failure, field, form, muted } from "./widgets.js";

/** @param {HTMLElement} page @param {AbortSignal} signal @param {unknown} refusal */
export function signInPage(page, signal, refusal) {
  const input = el("input", { type: "password", required: true, autocomplete: "off", placeholder: "rfk_…" });
  const problem = el("div", "slot", refusal !== undefined && failure("The key no longer works.", refusal));
  async function signIn() {
    const key = input.value.trim();
    try {
      if (!/^[!-~]+$/.test(key)) throw new Error("A key is rfk_ and 64 hexadecimal digits. Copy it again.");
      // This call works while the authority is down, which is when the cluster's page is needed most.
      const { caller, callerMayRevoke } = await call("Cluster/GetNodeStatus", {}, signal, key);
      session.begin(key, caller, callerMayRevoke);
      go();
    } catch (error) {
      fill(problem, failure("Could not sign in.", error));
    }
  }
  const hint = muted(
    "An auditor's key can look, and a revoker's can also revoke. It is kept in this tab until you sign out. ",
    "A cluster from rootfence dev has an operatorKey in its cluster.json.",
  );
  page.className = "narrow";
  fill(
    page,
    card("Sign in", form("stack", signIn, problem, field("API key", input), el("button", "primary", "Sign in"), hint)),
  );
  input.focus();
}
