// An HTTP client for a protected API, which sends the token only to the proxy.
import { RootfenceError } from "./errors.js";
import { isUnderLocalhost, proxyOriginOf, requireLoopback } from "./node.js";
import { narrow } from "./token.js";

const maxRedirects = 20;
const redirects = [301, 302, 303, 307, 308];
const bodyHeaders = ["Content-Type", "Content-Length", "Content-Encoding", "Content-Language", "Content-Location"];

/** The answers and errors of requests that a redirect led to. The request before each has reached the API. */
export const afterRedirect = new WeakSet<Response | Error>();

/**
 * Returns a `fetch` that sends the service's part of the token only to the proxies at these URLs. Any other request
 * goes without it, and so does one that was redirected from elsewhere.
 */
export function protectedFetch(token: string, service: string, ...proxyUrls: string[]): typeof fetch {
  const narrowed = narrow(token, service);
  const origins = proxyUrls.map(proxyOriginOf);
  if (origins.length === 0) throw new RootfenceError("INVALID", "no proxy is named; give the URL of at least one");

  async function send(input: string | URL | Request, init: RequestInit | undefined, hops: number): Promise<Response> {
    // A Request costs nearly half as much as the whole call, so a URL with plain options goes to fetch as it is.
    const request = input instanceof Request || !isPlain(init) ? new Request(input, init) : undefined;
    const given = request ?? init ?? {};
    // A Request follows its caller's signal only until it is collected, so fetch gets that signal itself.
    const signal = init?.signal === undefined && input instanceof Request ? input.signal : (init?.signal ?? null);
    const options = request ? { signal, referrer: request.referrer, referrerPolicy: request.referrerPolicy } : init;
    const url = new URL(request?.url ?? String(input));
    if (!origins.includes(url.origin)) return fetch(request ?? url, options);
    const [headers, withToken] = [new Headers(given.headers), new Headers(given.headers)];
    withToken.set("Rootfence-Token", narrowed);
    const { method = "GET", body, redirect = "follow" } = given;
    if (isUnderLocalhost(url)) await requireLoopback(url);
    if (redirect !== "follow") return fetch(request ?? url, { ...options, headers: withToken });

    // If fetch followed a redirect, it would take the token along.
    const response = await fetch(request ?? url, { ...options, headers: withToken, redirect: "manual" });
    const location = response.headers.get("Location");
    if (location === null || !redirects.includes(response.status)) return response;
    await response.body?.cancel();
    if (hops === maxRedirects) throw new TypeError(`the proxy redirected ${maxRedirects} times in a row`);
    const target = new URL(location, url);
    const next = { ...init, method, headers, signal };
    const verb = method.toUpperCase();
    if (response.status === 303 ? verb !== "HEAD" : response.status < 303 && verb === "POST") {
      Object.assign(next, { method: "GET", body: null });
      for (const name of bodyHeaders) headers.delete(name);
    } else if (request && body && !next.body) {
      throw new TypeError("the redirect needs the body again; give it in the options of fetch, not in a Request");
    } else if (next.body instanceof FormData && !new Headers(init?.headers).has("Content-Type")) {
      headers.delete("Content-Type"); // The form is encoded anew, with another boundary.
    }
    if (!origins.includes(target.origin)) for (const name of ["Authorization", "Cookie"]) headers.delete(name);
    const last = await send(target, next, hops + 1).catch((error) => {
      if (error instanceof Error) afterRedirect.add(error);
      throw error;
    });
    afterRedirect.add(last);
    return last;
  }
  return (input, init) => send(input, init, 0);
}

/** A spread copies all of such options. It does not copy those of a Request, which may be given as options too. */
function isPlain(init: RequestInit | undefined): boolean {
  return !init || Object.getPrototypeOf(init) === Object.prototype;
}
