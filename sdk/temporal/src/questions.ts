// Asks about each root once in a sweep. An answer that is late is used in the next one,
// so that the roots of a silent shard do not hold up the cancellation of all the others.
import { setTimeout as sleep } from "node:timers/promises";

/** How long a sweep waits to hear what one root has withdrawn. */
const patienceMs = 100;

/**
 * The carriers that a root no longer holds: all if it is cut, and else the ids of those that it has stopped.
 * An answer about a live root also says whether it is suspended.
 */
export type Withdrawn = "all" | (ReadonlySet<string> & { suspended?: boolean });

interface Question {
  answer?: { withdrawn: Withdrawn } | { error: unknown };
  /** Whether a sweep has had the answer, and whether this sweep has come to the root. */
  used?: boolean;
  wanted?: boolean;
}

export class Questions {
  readonly #byRoot = new Map<string, Question>();

  /** Keeps the questions whose answers the last sweep went without, and the cuts, which are for good. */
  beginSweep(): void {
    for (const [root, question] of this.#byRoot) {
      const { answer, used, wanted } = question;
      const isCut = answer && "withdrawn" in answer && answer.withdrawn === "all";
      if (!wanted || (used && !isCut)) this.#byRoot.delete(root);
      question.wanted = false;
    }
  }

  /** Returns nobody while the answer is outstanding. */
  async withdrawnBy(root: string, ask: () => Promise<Withdrawn>): Promise<Withdrawn> {
    const question = this.#byRoot.get(root) ?? {};
    if (!this.#byRoot.has(root)) {
      this.#byRoot.set(root, question);
      const note = (answer: Question["answer"]) => Object.assign(question, { answer });
      const answered = ask().then(
        (withdrawn) => note({ withdrawn }),
        (error) => note({ error }),
      );
      await Promise.race([answered, sleep(patienceMs)]);
    }
    const { answer } = question;
    question.wanted = true;
    if (!answer) return new Set();
    question.used = true;
    if ("error" in answer) throw answer.error;
    return answer.withdrawn;
  }
}
