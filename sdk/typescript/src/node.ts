// One attempt at one node, over Connect JSON. A failure is UNAVAILABLE only if no byte of the request left.
import { lookup } from "node:dns/promises";
import http from "node:http";
import https from "node:https";
import { isIPv4, type Socket } from "node:net";
import type { SecureContextOptions } from "node:tls";
import { messageOf, RootfenceError } from "./errors.js";
import type { Json } from "./messages.js";

const maxReply = 64 << 20;

/** The cause of an error when the node did not answer in time. */
export class Silence extends Error {}

/** One URL and its idle connections, which do not keep the process alive. It uses no proxy and follows no redirect. */
export class Node {
  readonly url: string;
  failedAt = 0;
  /** It has ever taken a connection. */
  reached = false;
  readonly #secure: boolean;
  readonly #agent: http.Agent;

  constructor(url: string, tls: SecureContextOptions) {
    this.url = originOf(url);
    this.#secure = this.url.startsWith("https:");
    this.#agent = this.#secure
      ? new https.Agent({ ...tls, keepAlive: true, rejectUnauthorized: true })
      : new http.Agent({ keepAlive: true });
  }

  async post(method: string, body: string | Buffer, headers: Record<string, string>, timeoutMs: number): Promise<Json> {
    const request = (this.#secure ? https : http).request(`${this.url}/rootfence.v1.${method}`, {
      method: "POST",
      agent: this.#agent,
      headers: { "Content-Type": "application/json", ...headers },
    });
    let sent = false;
    const send = (socket: Socket) => {
      sent = this.#secure || isLoopback(socket.remoteAddress ?? "");
      this.reached ||= sent;
      if (sent) request.end(body);
      else request.destroy(new Error("it is not at a loopback address, so it needs https"));
    };
    request.once("socket", (socket) => {
      if (request.reusedSocket) send(socket);
      else socket.once(this.#secure ? "secureConnect" : "connect", () => send(socket));
    });
    const timer = setTimeout(() => request.destroy(new Silence(`silent for ${Math.round(timeoutMs)} ms`)), timeoutMs);
    let answer: Answer;
    try {
      answer = await readAnswer(request);
    } catch (cause) {
      const [reason, what] = sent ? ["OUTCOME_UNKNOWN", "did not answer"] : ["UNAVAILABLE", "cannot be reached"];
      const next = sent ? "try again with the same key" : "check the URL and CA";
      throw new RootfenceError(reason, `${this.url} ${what} (${messageOf(cause)}); ${next}`, cause);
    } finally {
      clearTimeout(timer);
    }
    if (answer.response.headers.connection === "close" && (answer.response.statusCode ?? 0) >= 500) {
      // An edge has sent this client away, and the idle connections may all lead to that edge.
      for (const idle of Object.values(this.#agent.freeSockets).flat()) idle?.destroy();
    }
    return this.#interpret(answer);
  }

  close(): void {
    this.#agent.destroy();
  }

  #interpret({ response, body }: Answer): Json {
    const reply = parseObject(body);
    const reason = response.headers["rootfence-reason"];
    if (reason) {
      const details = (reply?.details as { debug?: Json }[] | undefined)?.[0]?.debug ?? {};
      throw new RootfenceError(String(reason), String(reply?.message ?? ""), undefined, details);
    }
    if (response.statusCode === 200 && reply) return reply;
    const message = `${this.url} answered ${response.statusCode} with no reason or reply; try again with the same key`;
    throw new RootfenceError("OUTCOME_UNKNOWN", message);
  }
}

interface Answer {
  response: http.IncomingMessage;
  body: string;
}

function readAnswer(request: http.ClientRequest): Promise<Answer> {
  return new Promise((resolve, reject) => {
    request.on("error", reject);
    request.on("response", (response) => {
      let body = "";
      response.setEncoding("utf8");
      response.on("data", (chunk: string) => {
        body += chunk;
        if (body.length > maxReply) request.destroy(new Error("its reply is too long"));
      });
      response.on("error", reject);
      response.on("end", () => resolve({ response, body }));
    });
  });
}

function parseObject(text: string): Json | undefined {
  try {
    const value: unknown = JSON.parse(text);
    return typeof value === "object" && value !== null ? (value as Json) : undefined;
  } catch {
    return undefined;
  }
}

/** Accepts only a URL that a key or a token may be sent to. */
export function originOf(url: string): string {
  return checkedOrigin(url, (parsed) => parsed.hostname === "localhost");
}

/** Also accepts a name such as crm.localhost, by which a local edge knows the service. */
export function proxyOriginOf(url: string): string {
  return checkedOrigin(url, (parsed) => parsed.hostname === "localhost" || isUnderLocalhost(parsed));
}

export function isUnderLocalhost(url: URL): boolean {
  return url.protocol === "http:" && url.hostname.endsWith(".localhost");
}

/** Fetch asks the system's resolver for such a name, and that may ask DNS. */
export async function requireLoopback(url: URL): Promise<void> {
  const found = await lookup(url.hostname, { all: true }).catch(() => []);
  if (found.length > 0 && found.every(({ address }) => isLoopback(address))) return;
  throw new RootfenceError("INVALID", `${url.hostname} does not resolve to loopback; add it to /etc/hosts`);
}

function checkedOrigin(url: string, isLocalName: (parsed: URL) => boolean): string {
  const parsed = URL.canParse(url) ? new URL(url) : undefined;
  if (!parsed || !/^https?:$/.test(parsed.protocol) || parsed.href !== `${parsed.origin}/`) {
    // The URL stays out of the message, since it may hold a password.
    throw new RootfenceError("INVALID", "a URL is malformed; use https://HOST:PORT, or http://127.0.0.1:PORT");
  }
  if (parsed.protocol === "http:" && !isLocalName(parsed) && !isLoopback(parsed.hostname)) {
    throw new RootfenceError("INVALID", `${url} would send keys and tokens over the network in plain text; use https`);
  }
  return parsed.origin;
}

function isLoopback(host: string): boolean {
  return host === "::1" || host === "[::1]" || (isIPv4(host) && host.startsWith("127."));
}
