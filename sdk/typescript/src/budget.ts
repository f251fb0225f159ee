// Paces the retries of new work that was refused as OVERLOADED, which would otherwise multiply the overload.
const burst = 32;
const perMs = 0.002;
const perAnswer = 0.1;

export class Budget {
  #left = burst;
  #countedAt = performance.now();

  /** Counts an answer. A retry that is served costs nothing, so the calls that wait follow once there is room. */
  earn(retried: boolean): void {
    this.#left += perAnswer + Number(retried);
  }

  take(): boolean {
    const now = performance.now();
    const left = Math.min(this.#left + perMs * (now - this.#countedAt), burst);
    this.#left = left >= 1 ? left - 1 : left;
    this.#countedAt = now;
    return left >= 1;
  }
}

/** The one budget of this process, however many clients it makes. */
export const budget = new Budget();
