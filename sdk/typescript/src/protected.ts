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
    const request = new Request(input, init);
    // A Request follows its caller's signal only until it is collected, so fetch gets that signal itself.
    const signal = init?.signal === undefined && input instanceof Request ? input.signal : (init?.signal ?? null);
    const options = { signal, referrer: request.referrer, referrerPolicy: request.referrerPolicy };
    const url = new URL(request.url);
    if (!origins.includes(url.origin)) return fetch(request, options);
    if (isUnderLocalhost(url)) await requireLoopback(url);
    const headers = new Headers(request.headers);
    const hasBody = request.body !== null;
    request.headers.set("Rootfence-Token", narrowed);
    if (request.redirect !== "follow") return fetch(request, options);

    // If fetch followed a redirect, it would take the token along.
    const response = await fetch(request, { ...options, redirect: "manual" });
    const location = response.headers.get("Location");
    if (location === null || !redirects.includes(response.status)) return response;
    await response.body?.cancel();
    if (hops === maxRedirects) throw new TypeError(`the proxy redirected ${maxRedirects} times in a row`);
    const target = new URL(location, request.url);
    const next = { ...init, method: request.method, headers, signal };
    if (response.status === 303 ? next.method !== "HEAD" : response.status < 303 && next.method === "POST") {
      Object.assign(next, { method: "GET", body: null });
      for (const name of bodyHeaders) headers.delete(name);
    } else if (hasBody && !next.body) {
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
