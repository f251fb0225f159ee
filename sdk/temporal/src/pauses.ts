// The server does not retry a local activity, so one that meets a suspension is run again after ever longer pauses.
// A long pause is a watch: an activity of the fence's own, which succeeds at the resume. If no worker runs it, it
// times out, as a timer would have fired.
import { ActivityFailure, CancellationScope, condition, scheduleActivity, sleep } from "@temporalio/workflow";
import { type Lineage, pauseMs, waitSummary, watchType } from "./lineage.js";

/** How many pauses in a row are timers. */
const shortPauses = 4;
/**
 * Bounds the watches that may end a call's pauses early although they had nothing to wait for. Another root's SUSPENDED
 * would end them all.
 */
const maxAnswers = 3;

interface Watch {
  end?: "answered" | "timed out";
  waited?: boolean;
}

/** A run's calls share one watch, since Temporal limits its pending activities. */
export class Watches {
  /** A watch comes through the interceptors as a new call. This has its lineage, by its arguments. */
  readonly #known: WeakMap<object, Lineage>;
  #last: Watch | undefined;
  #answered = 0;

  constructor(known: WeakMap<object, Lineage>) {
    this.#known = known;
  }

  /** Returns a function that makes the next pause of a call, whose carrier the lineage names. */
  pausesFor(lineage: Lineage): () => Promise<void> {
    let [pauses, answers] = [0, 0];
    return async () => {
      if (++pauses <= shortPauses || answers === maxAnswers) return sleep(pauseMs(pauses));
      const watch = this.#join(lineage, pauseMs(pauses));
      await condition(() => watch.end !== undefined);
      // A service may learn of the resume a little later.
      if (watch.end === "answered") [pauses, answers] = [0, watch.waited ? answers : answers + 1];
    };
  }

  /**
   * Returns the watch that is under way, or else a new one. That asks for the call's carrier, which is refused under a
   * suspension unless it exists. So once a watch has been answered, later ones ask for a new name too.
   */
  #join(lineage: Lineage, limitMs: number): Watch {
    if (this.#last && !this.#last.end) return this.#last;
    if (this.#last?.end === "answered") this.#answered++;
    const watch: Watch = {};
    const args: unknown[] = [];
    this.#known.set(args, { ...lineage, wait: this.#answered });
    const options = {
      startToCloseTimeout: "30s",
      scheduleToCloseTimeout: limitMs,
      retry: { maximumInterval: "10s" },
      summary: waitSummary,
    } as const;
    void CancellationScope.nonCancellable(() => scheduleActivity(watchType, args, options))
      .catch((error) => error)
      .then((end) => {
        watch.waited = end === true;
        watch.end = end instanceof ActivityFailure && end.retryState === "TIMEOUT" ? "timed out" : "answered";
      });
    this.#last = watch;
    return watch;
  }
}
