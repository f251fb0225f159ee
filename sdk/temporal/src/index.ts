/**
 * Makes Temporal's workflows and activities carriers.
 *
 * A workflow's header holds its own token, sealed, so it outlives its parent's root once it is rebound. Workflow code
 * only passes headers on, so it holds no secret and replays as it ran. The package admits no effect by itself: an
 * activity passes its activityToken to the services that it calls.
 */
import { AsyncLocalStorage } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Context as ActivityContext } from "@temporalio/activity";
import type {
  ActivityClientInterceptor,
  ClientOptions,
  ClientPlugin,
  ScheduleClientInterceptor,
  Client as TemporalClient,
  WorkflowClientInterceptor,
  WorkflowStartInput,
} from "@temporalio/client";
import type { ActivityFunctionWithOptions } from "@temporalio/common";
import type { BundleOptions, BundlerPlugin, WorkerOptions, WorkerPlugin } from "@temporalio/worker";
import { type Client, RootfenceError } from "rootfence";
import { activityInterceptor, isRevoked, spawnChild, unenteredChild } from "./activity.js";
import { Sweeper } from "./cancel.js";
import { Carriers } from "./carriers.js";
import { isRevokedType, spawnChildType, unenteredChildType, watchType, withLineage } from "./lineage.js";
import { carrierFor, type Server } from "./starts.js";

export { activityKey, activityToken } from "./activity.js";

/** If you bundle workflows ahead of time, put this first in `workflowInterceptorModules`. */
export const workflowInterceptorModule: string = fileURLToPath(new URL("workflow.js", import.meta.url));

const sweepPauseMs = 2000;

export interface Parent {
  token: string;
  /** The default is all of the token's, and a root's own token has none. */
  services?: readonly string[];
}

const parents = new AsyncLocalStorage<Parent>();

/** Calls `start`. Each workflow that it starts becomes a child of the token's carrier. */
export function withParent<T>(parent: Parent, start: () => T): T {
  return parents.run(parent, start);
}

/** A plugin for Temporal's clients and workers. */
export class Fence implements ClientPlugin, WorkerPlugin, BundlerPlugin {
  readonly name = "rootfence";
  /** The types of activity that get no token, and run after a revoke too, such as a compensation. */
  exempt: readonly string[] = [];
  readonly #carriers: Carriers;

  /**
   * It seals tokens with `secret`, which is random text of at least 32 bytes that all clients and workers share.
   * Tokens that were sealed with one of the other secrets can still be opened.
   */
  constructor(client: Client, secret: string, ...otherSecrets: string[]) {
    this.#carriers = new Carriers(client, secret, otherSecrets);
  }

  /**
   * Cancels the running workflows of a namespace whose carriers have ended, until the signal aborts. It warns of
   * failures and goes on. The rootfence client needs a key with the auditor role. No promise of a revoke depends on it.
   */
  async cancelRevoked(temporal: TemporalClient, signal?: AbortSignal): Promise<void> {
    const sweeper = new Sweeper(this.#carriers, temporal);
    while (!signal?.aborted) {
      const began = performance.now();
      await sweeper.sweep(signal).catch((error) => {
        process.emitWarning(`some workflows were not checked for a revoke: ${error}`, "RootfenceWarning");
      });
      const pause = Math.max(sweepPauseMs, performance.now() - began);
      await sleep(pause, undefined, { signal, ref: false }).catch(() => {});
    }
  }

  configureClient(options: Omit<ClientOptions, "plugins">): Omit<ClientOptions, "plugins"> {
    return { ...options, interceptors: this.#clientInterceptors(options, options.interceptors) };
  }

  configureWorker(options: WorkerOptions): WorkerOptions {
    let registered: Record<string, Partial<ActivityFunctionWithOptions>> = {};
    const intercept = (context: ActivityContext) => {
      const type = context.info.activityType;
      const { typeInfo } = (registered[type] ?? registered.default)?.activityDefinitionOptions ?? {};
      const traits = { exempt: this.exempt.includes(type), hasOutputType: Boolean(typeInfo?.outputType) };
      return { inbound: activityInterceptor(this.#carriers, traits, context) };
    };
    const activity = [...(options.interceptors?.activity ?? []), intercept];
    const client = this.#clientInterceptors(options, options.interceptors?.client);
    const addActivities = (last: WorkerOptions) => {
      registered = { ...last.activities };
      return this.#addActivities(last);
    };
    // Worker.create is going through a list of its own, so this runs once every other plugin has added its activities.
    options.plugins?.push({ name: "rootfence activities", configureWorker: addActivities });
    const intercepted = { ...options, interceptors: { ...options.interceptors, activity, client } };
    return options.plugins ? intercepted : addActivities(intercepted);
  }

  #addActivities(options: WorkerOptions): WorkerOptions {
    const given = options.activities ?? {};
    const own = {
      [spawnChildType]: spawnChild.bind(undefined, this.#carriers),
      [unenteredChildType]: unenteredChild.bind(undefined, this.#carriers),
      [isRevokedType]: isRevoked.bind(undefined, this.#carriers),
      [watchType]: async () => {}, // The interceptor runs it.
    };
    // A worker with no activities of its own must not begin to take its task queue's.
    const hasOwn = Object.keys(given).some((type) => !(type in own));
    const enableNonLocalActivities = hasOwn && options.enableNonLocalActivities !== false;
    return { ...options, activities: { ...given, ...own }, enableNonLocalActivities };
  }

  configureBundler(options: BundleOptions): BundleOptions {
    const workflowInterceptorModules = [workflowInterceptorModule, ...(options.workflowInterceptorModules ?? [])];
    return { ...options, workflowInterceptorModules };
  }

  #clientInterceptors(server: Server, others: ClientOptions["interceptors"] = {}): ClientOptions["interceptors"] {
    const attach = async <Input extends Pick<WorkflowStartInput, "headers" | "options">>(input: Input) => {
      const parent = parents.getStore();
      if (!parent) return input;
      const name = await carrierFor(server, input.options);
      const lineage = await this.#carriers.start(parent.token, input.options.workflowId, name, parent.services);
      return { ...input, headers: withLineage(input.headers, lineage) };
    };
    const workflow: WorkflowClientInterceptor = {
      startWithDetails: async (input, next) => next(await attach(input)),
      signalWithStart: async (input, next) => next(await attach(input)),
      startUpdateWithStart: refusing("update-with-start cannot take a parent; start the workflow, then update it"),
    };
    const schedule: ScheduleClientInterceptor = {
      create: refusing("a schedule cannot take a parent; use a workflow that sleeps between runs"),
    };
    const activity: ActivityClientInterceptor = {
      start: refusing("a standalone activity cannot take a parent; start it from a workflow"),
    };
    const given = others.workflow ?? [];
    return {
      ...others,
      workflow: Array.isArray(given) ? [...given, workflow] : { calls: [...(given.calls ?? []), () => workflow] },
      schedule: [...(others.schedule ?? []), schedule],
      activity: [...(others.activity ?? []), activity],
    };
  }
}

/** Returns an interceptor's method that refuses a call inside withParent. */
function refusing(message: string) {
  return async <Input, Output>(input: Input, next: (input: Input) => Promise<Output>): Promise<Output> => {
    if (parents.getStore()) throw new RootfenceError("INVALID", message);
    return next(input);
  };
}
