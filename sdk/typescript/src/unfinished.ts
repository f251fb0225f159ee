// Remembers the carriers that have answered in runs that have not ended, since a resumption may skip their agents.
const maxRuns = 1000;

/** By the id of a run's carrier, the tokens of its descendants that still need their finish. */
export class Unfinished {
  readonly #runs = new Map<string, Set<string>>();

  add(run: string, token: string): void {
    this.#runs.set(run, (this.#runs.get(run) ?? new Set<string>()).add(token));
    const [oldest = ""] = this.#runs.keys();
    if (this.#runs.size > maxRuns) this.#runs.delete(oldest);
  }

  delete(run: string, token: string): void {
    this.#runs.get(run)?.delete(token);
  }

  take(run: string): string[] {
    const tokens = [...(this.#runs.get(run) ?? [])];
    this.#runs.delete(run);
    return tokens;
  }
}
