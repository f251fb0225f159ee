// A process that holds a file's lock has proof that every earlier holder of that lock is dead.
import { spawnSync } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { closeSync, constants, fstatSync, fsyncSync, openSync, readFileSync, writeSync } from "node:fs";
import { hostname } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { messageOf, RootfenceError, warn } from "./errors.js";
import { type Sink, settlement } from "./messages.js";

// A dead process's last admissions may reach the sink late, so the pause between looks only doubles.
const firstPauseMs = 100;
const lastPauseMs = 60_000;
const pauseAfterFailureMs = 1000;

interface Permit {
  permit: string;
  holder?: string;
  holderState?: string;
}

/** A Pod keeps its host name when it moves with its volume, and its process on the old machine may still run. */
function host(): string {
  let machine = process.env.ROOTFENCE_MACHINE;
  if (!machine && process.env.KUBERNETES_SERVICE_HOST) {
    try {
      machine = readFileSync("/proc/sys/kernel/random/boot_id", "utf8").trim();
    } catch {
      machine = randomBytes(16).toString("hex"); // The lock then proves nothing.
    }
  }
  return machine ? `${hostname()}@${machine}` : hostname();
}

/** It is held until the process ends. */
export class Lock {
  readonly #name: string;
  readonly holderPrefix: string;

  constructor(fd: number) {
    let text = readFileSync(fd, "utf8");
    if (text === "") {
      text = randomBytes(16).toString("hex");
      writeSync(fd, text);
      fsyncSync(fd);
    }
    const file = fstatSync(fd, { bigint: true });
    // A copy must prove nothing, since the original's holder may be alive. On Linux it cannot keep either time.
    const when = (process.platform === "linux" && file.birthtimeNs) || file.ctimeNs;
    const digest = createHash("sha256").update(`${host()} ${file.dev} ${file.ino} ${when} ${text}`).digest();
    this.#name = `${digest.toString("base64url", 0, 9)}.`;
    this.holderPrefix = `${this.#name}${randomBytes(9).toString("base64url")}.`;
  }

  /** Tells the sink that the holders of earlier processes have stopped sending. */
  async sweep(sink: Sink, service: string, stop: AbortSignal): Promise<void> {
    let hasWarned = false;
    for (let pauseMs = firstPauseMs; !stop.aborted; pauseMs = Math.min(2 * pauseMs, lastPauseMs)) {
      try {
        for await (const permit of this.#leftOpen(sink, service)) {
          await sink("Settle", settlement(permit, "open"));
          pauseMs = firstPauseMs;
        }
      } catch (error) {
        if (!hasWarned) {
          warn(`could not report an earlier process's permits; trying again: ${messageOf(error)}`);
        }
        hasWarned = true;
        pauseMs = Math.min(pauseMs, pauseAfterFailureMs);
      }
      await sleep(pauseMs, undefined, { ref: false, signal: stop }).catch(() => {});
    }
  }

  async *#leftOpen(sink: Sink, service: string): AsyncGenerator<string> {
    const unreachable: string[] = [];
    let pageToken: unknown = "";
    do {
      const page = await sink("ListPermits", { service, holderPrefix: this.#name, pageToken });
      for (const { permit, holder = "", holderState } of (page.permits ?? []) as Permit[]) {
        const isEarlier = holder.startsWith(this.#name) && !holder.startsWith(this.holderPrefix);
        if (isEarlier && holderState !== "stopped") yield permit;
      }
      unreachable.push(...((page.unreachable ?? []) as string[]));
      pageToken = page.nextPageToken;
    } while (pageToken);
    if (unreachable.length > 0) throw new RootfenceError("UNAVAILABLE", `${unreachable[0]} did not answer`);
  }
}

const held = new Map<string, Lock>();

/** The guards of one thread may share a file. */
export function takeLock(path: string): Lock {
  const fd = openSync(path, constants.O_CREAT | constants.O_RDWR, 0o600);
  const { dev, ino } = fstatSync(fd, { bigint: true });
  const id = `${dev} ${ino}`;
  let taken: Lock | undefined;
  try {
    const shared = held.get(id);
    if (shared) return shared;
    // Node has no flock. The lock belongs to the open file, so it outlasts the program that takes it.
    const { status, stderr, error } = spawnSync("flock", ["-n", "3"], { stdio: ["ignore", "ignore", "pipe", fd] });
    if (status !== 0) {
      const why = error ? `install the program flock (${error.message})` : String(stderr).trim();
      const advice = why || "a live process holds it, so give each process its own lockFile";
      throw new RootfenceError("INVALID", `${path} cannot be locked: ${advice}`);
    }
    taken = new Lock(fd);
    held.set(id, taken);
    return taken;
  } finally {
    if (!taken) closeSync(fd);
  }
}
