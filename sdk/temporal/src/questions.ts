// Asks about each root once in a sweep. An answer that is late is used in the next one,
// so that the roots of a silent shard do not hold up the cancellation of all the others.
import { setTimeout as sleep } from "node:timers/promises";

/** How long a sweep waits to hear whether one root is cut. */
const patienceMs = 100;

interface Question {
  answer?: { cut: boolean } | { error: unknown };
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
      if (!wanted || (used && !(answer && "cut" in answer && answer.cut))) this.#byRoot.delete(root);
      question.wanted = false;
    }
  }

  /** Returns false while the answer is outstanding. */
  async isCut(root: string, ask: () => Promise<boolean>): Promise<boolean> {
    const question = this.#byRoot.get(root) ?? {};
    if (!this.#byRoot.has(root)) {
      this.#byRoot.set(root, question);
      const note = (answer: Question["answer"]) => Object.assign(question, { answer });
      const answered = ask().then(
        (cut) => note({ cut }),
        (error) => note({ error }),
      );
      await Promise.race([answered, sleep(patienceMs)]);
    }
    const { answer } = question;
    question.wanted = true;
    if (!answer) return false;
    question.used = true;
    if ("error" in answer) throw answer.error;
    return answer.cut;
  }
}
