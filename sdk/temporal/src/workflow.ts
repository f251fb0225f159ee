// Runs in the workflow's sandbox, and passes the lineage to all that the workflow starts.
// A change to the commands that it makes breaks the replay of running workflows.
import {
  CancellationScope,
  type Headers,
  patched,
  type WorkflowInterceptors,
  type WorkflowOutboundCallsInterceptor,
  workflowInfo,
} from "@temporalio/workflow";
import { ChildRelay, spawnChild } from "./children.js";
import { Endings } from "./endings.js";
import {
  isRevokedType,
  type Lineage,
  lineageAt,
  readLineage,
  spawnChildType,
  unenteredChildType,
  withLineage,
} from "./lineage.js";
import { Closing, withHandedSignals } from "./overdue.js";
import { Watches } from "./pauses.js";
import { ActivityRelay } from "./relay.js";
import { repeatActivity, repeatLocalActivity } from "./repeats.js";

/** Reports whether the run has the commands of release 0.5.0 here. What an earlier one ran must replay as it ran. */
const keepsOrder = () => patched("rootfence-keeps-order");

/** Temporal calls this once for each run. */
export function interceptors(): WorkflowInterceptors {
  let startHeaders: Headers = {};
  // The run's id changes at a reset, so what a workflow does again after one has new carriers, and is no replay.
  const counts = { activities: 0, children: 0 };
  const nameOf = (what: string, kind: keyof typeof counts) => `${what} ${workflowInfo().runId}/${++counts[kind]}`;
  // Calls that continue an earlier one are known by an object that they bring along.
  const known = new WeakMap<object, Lineage>();
  const watches = new Watches(known);
  const activities = new ActivityRelay(known, watches);
  const children = new ChildRelay();
  const endings = new Endings(children, ownLineage);
  const closing = new Closing();

  function ownLineage(): Lineage | undefined {
    const given = readLineage(startHeaders);
    return given && lineageAt(given, workflowInfo().workflowId);
  }

  function nextActivity(type: string): Lineage | undefined {
    const own = ownLineage();
    return own && { ...own, activity: nameOf(type, "activities") };
  }

  const outbound: WorkflowOutboundCallsInterceptor = {
    // The child's carrier is spawned first, so that each of its runs finds its own token in its header.
    startChildWorkflowExecution(input, next) {
      const start = (lineage?: Lineage) => next({ ...input, headers: withLineage(input.headers, lineage) });
      const own = ownLineage();
      if (!own) return start();
      const id = input.options.workflowId ?? "";
      const carrier = () => nameOf(id, "children");
      if (input.options.cancellationType !== "ABANDON") children.watchCancellation(input.seq, own);
      // Histories from before 0.4.0 lack the spawn.
      if (!keepsOrder())
        return patched("rootfence-child-token") ? spawnChild(own, id, carrier()).then(start) : start(own);
      if (CancellationScope.current().consideredCancelled) return start(own);
      // The policy has a second spelling, with a prefix. Histories from before 0.8.0 hold every start across tasks.
      if (String(input.options.parentClosePolicy).endsWith("ABANDON") && patched("rootfence-detach")) {
        children.holdInTask(input.seq, own, id, carrier());
      } else children.hold(input.seq, own, id, carrier(), watches);
      return start(own);
    },
    continueAsNew: (input, next) => next({ ...input, headers: withLineage(input.headers, ownLineage()) }),

    scheduleActivity(input, next) {
      const lineage = known.get(input.args) ?? nextActivity(input.activityType);
      const schedule = () => next({ ...input, headers: withLineage(input.headers, lineage) });
      if (!lineage || known.has(input.args)) return schedule();
      if (!keepsOrder()) return repeatActivity(known, input, lineage, schedule());
      activities.follow(input.seq, lineage, false);
      return schedule();
    },

    scheduleLocalActivity(input, next) {
      const { activityType, args, originalScheduleTime } = input;
      if ([spawnChildType, unenteredChildType, isRevokedType].includes(activityType)) return next(input);
      const continued = known.get(args) ?? known.get(originalScheduleTime ?? args);
      const lineage = continued ?? nextActivity(activityType);
      const schedule = () => next({ ...input, headers: withLineage(input.headers, lineage) });
      if (!lineage || known.has(args)) return schedule();
      if (!keepsOrder()) return repeatLocalActivity(known, input, lineage, schedule());
      activities.follow(input.seq, lineage, !continued);
      return schedule();
    },
  };

  return {
    inbound: [
      {
        execute(input, next) {
          const own = ownLineage();
          if (!own) return next(input);
          return next(input).then(
            (result) => children.spare(own, undefined, keepsOrder).then(() => result),
            (error) => children.spare(own, error, keepsOrder).then(() => Promise.reject(error)),
          );
        },
      },
    ],
    outbound: [outbound],
    internals: [
      {
        activate(input, next) {
          const { activation } = input;
          // This sees the header before any of the workflow's code runs, handlers and other interceptors included.
          startHeaders = activation.jobs?.[0]?.initializeWorkflow?.headers ?? startHeaders;
          for (const job of activation.jobs ?? []) children.note(job);
          activation.jobs = activation.jobs
            ?.filter((job) => activities.admits(job) && (!children.closesLate || closing.admits(job)))
            .flatMap(withHandedSignals)
            .flatMap((job) => endings.translate(job));
          next(input);
        },
        concludeActivation(input, next) {
          const { commands } = next(input);
          const first = activities.released();
          const passed = commands.flatMap((command) => activities.pass(command)).flatMap((one) => children.pass(one));
          const all = [...first, ...children.released(), ...passed].flatMap((one) => endings.pass(one));
          return { commands: [...all, ...endings.released()].map((one) => closing.pass(one)) };
        },
      },
    ],
  };
}
