// Signs a person in at an OpenID Connect issuer, by the authorization code flow with PKCE. The node checks the token.

/**
 * @typedef {{trust: string, issuer: string, clientId: string, scopes: string[], authorizationUrl: string,
 *   tokenUrl: string}} SignIn
 */

const PENDING_ITEM = "rootfence.signin";
const TIMEOUT_MS = 20_000;

/** @param {Uint8Array} bytes */
const base64url = (bytes) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");

const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));
const returnUrl = () => location.origin + location.pathname;

/** Leaves for the issuer's page. @param {SignIn} signIn */
export async function startSignIn(signIn) {
  if (!isSecureContext) throw new Error("Open the console over https to sign in this way, or use an API key.");
  if (!signIn.authorizationUrl) {
    throw new Error(`This node has not reached ${signIn.issuer}. Load this page again, or use an API key.`);
  }
  const [state, verifier] = [random(), random()];
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const url = new URL(signIn.authorizationUrl);
  const query = {
    response_type: "code",
    client_id: signIn.clientId,
    redirect_uri: returnUrl(),
    // A tab keeps no refresh token.
    scope: signIn.scopes.filter((scope) => scope !== "offline_access").join(" "),
    state,
    code_challenge: base64url(new Uint8Array(digest)),
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(query)) url.searchParams.set(name, value);
  sessionStorage.setItem(PENDING_ITEM, JSON.stringify({ signIn, state, verifier, hash: location.hash }));
  location.assign(url);
}

/** Reports that an issuer has just sent the browser back. */
export const isReturning = () => new URLSearchParams(location.search).has("state");

/**
 * Trades the code in the address for a token. It also returns the page at which the sign-in began.
 * @param {AbortSignal} signal @returns {Promise<{token: string, hash: string}>}
 */
export async function finishSignIn(signal) {
  const answer = new URLSearchParams(location.search);
  /** @type {{signIn: SignIn, state: string, verifier: string, hash: string} | null} */
  const pending = JSON.parse(sessionStorage.getItem(PENDING_ITEM) ?? "null");
  sessionStorage.removeItem(PENDING_ITEM);
  history.replaceState(null, "", returnUrl());
  if (pending?.state !== answer.get("state") || (answer.has("iss") && answer.get("iss") !== pending.signIn.issuer)) {
    throw new Error("This sign-in did not begin in this tab. Try again.");
  }
  const code = answer.get("code");
  if (!code) throw new Error(`The issuer refused: ${answer.get("error_description") ?? answer.get("error")}`);
  const reply = await fetch(pending.signIn.tokenUrl, {
    method: "POST",
    body: new URLSearchParams({
      grant_type: "authorization_code",
      client_id: pending.signIn.clientId,
      redirect_uri: returnUrl(),
      code,
      code_verifier: pending.verifier,
    }),
    credentials: "omit",
    redirect: "error",
    signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]),
  })
    .then((response) => response.json())
    .catch(() => {
      throw new Error(`The issuer did not answer, or does not allow requests from ${location.origin}.`);
    });
  if (!reply.id_token) throw new Error(`The issuer gave no ID token. ${reply.error_description ?? reply.error ?? ""}`);
  return { token: reply.id_token, hash: pending.hash };
}
