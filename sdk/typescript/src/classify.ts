// Decides whether an outside request can still land, and what happened. sdk/vectors/classify.json has the cases.

const reads = "reads-have-no-effects";
const anyTime = "finished-within";
const internalError = -32603;

/** What the holder of a permit saw of its request. Each but "not_sent" and "no_answer" needs a whole answer. */
export type AnswerKind =
  "not_sent" | "done" | "refusal" | "send_again" | "final_failure" | "started" | "doubtful_failure" | "no_answer";

/** Those of fetch, or of node:http. */
export type AnswerHeaders = Headers | Record<string, string | string[] | undefined>;

export interface Observation {
  kind: AnswerKind;
  status?: number;
  headers?: AnswerHeaders | undefined;
  read?: boolean;
}

/** Facts that a service's owner vouches for. */
export interface Declarations {
  finalStatuses?: number[];
  notProcessedStatuses?: number[];
  notSentHeaders?: string[];
  readsHaveNoEffects?: boolean;
}

/** What an observation means for its permit. */
export interface Verdict {
  outcome: string;
  /** The request may still land, so a revoke's acknowledgement waits. */
  holds: boolean;
  sameKey: "runs" | "first_answer" | "in_progress";
  /** The declaration without which the outcome would be another. */
  reliesOn: string;
  /** The declaration that would have ended an attempt that stays open. */
  wouldEnd: string;
}

/** Returns the kind of a whole HTTP answer from an API. */
export function kindOfStatus(status: number): AnswerKind {
  if (status === 202) return "started";
  if ([307, 308, 401, 407, 421, 425, 429].includes(status)) return "send_again";
  if ([406, 501, 505].includes(status)) return "final_failure";
  if (canBeFinal(status)) return "doubtful_failure";
  if ((status >= 200 && status < 300) || [301, 302, 303, 304].includes(status)) return "done";
  return status >= 300 && status < 500 ? "refusal" : "no_answer";
}

/** Reports whether HTTP defines the method as one that only reads. */
export function isReadMethod(method: string): boolean {
  return ["GET", "HEAD", "OPTIONS", "PROPFIND", "REPORT", "SEARCH", "QUERY"].includes(method);
}

/** Goes only by what the holder saw and what the service's owner declared. An unknown kind is no answer. */
export function classify({ kind, status = 0, headers, read }: Observation, owner: Declarations): Verdict {
  if (kind === "not_sent") return ended("failed");
  if (kind === "send_again") return ended("not_processed");
  const isFailure = ["refusal", "final_failure", "doubtful_failure"].includes(kind);
  if (isFailure && owner.notProcessedStatuses?.includes(status)) {
    return ended("not_processed", `not-processed-status=${status}`);
  }
  const notSent = isFailure && status >= 500 && owner.notSentHeaders?.find((name) => headerOf(name, headers) === "1");
  if (notSent) return ended("not_processed", `not-sent-header=${notSent}`);
  if (kind === "refusal") return ended("refused");
  if (read && owner.readsHaveNoEffects) return ended("read", reads);
  // A write that is turned away, as to a login page, gets these too.
  if (kind === "done" && !read && [301, 302, 304].includes(status)) return ended("unknown");
  if (kind === "done") return ended("committed");
  if (kind === "final_failure") return ended("unknown");
  const declarable = (kind === "started" || kind === "doubtful_failure") && canBeFinal(status);
  const finalStatus = `final-status=${status}`;
  if (declarable && owner.finalStatuses?.includes(status)) {
    return ended(kind === "started" ? "committed" : "unknown", finalStatus);
  }
  const sameKey = kind === "started" ? "first_answer" : "in_progress";
  const wouldEnd = declarable ? finalStatus : read ? reads : anyTime;
  return { outcome: "open", holds: true, sameKey, reliesOn: "", wouldEnd };
}

export function freesKey(outcome: string): boolean {
  return outcome === "failed" || outcome === "not_processed";
}

function ended(outcome: string, reliesOn = ""): Verdict {
  return { outcome, holds: false, sameKey: freesKey(outcome) ? "runs" : "first_answer", reliesOn, wouldEnd: "" };
}

function canBeFinal(status: number): boolean {
  return [202, 408, internalError].includes(status) || (status >= 499 && status < 600 && ![501, 505].includes(status));
}

/** Like kindOfStatus, but a refusal whose headers ask for a retry frees its key. */
export function kindOfAnswer(status: number, headers: AnswerHeaders | undefined): AnswerKind {
  const kind = kindOfStatus(status);
  const asksForRetry =
    headerOf("retry-after", headers) ||
    ["stripe-should-retry", "x-should-retry"].some((name) => headerOf(name, headers) === "true");
  return kind === "refusal" && status >= 400 && asksForRetry ? "send_again" : kind;
}

function headerOf(name: string, headers: AnswerHeaders | undefined): string {
  if (headers instanceof Headers) return headers.get(name) ?? "";
  const values = Object.entries(headers ?? {}).flatMap(([other, value]) => (other.toLowerCase() === name ? value : []));
  return values.join(", ");
}
