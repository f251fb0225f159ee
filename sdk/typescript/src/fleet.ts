// The values of the calls about whole services, and their JSON forms.
import { listed } from "./lifecycle.js";
import type { Json } from "./messages.js";
import { count, text } from "./roots.js";

/** Either some services, or all, which includes those that are added later. */
type Services = ({ services: readonly string[] } | { all: true }) & { requestId?: string };

/** Its reason goes into the audit log. */
export type SuspendServicesRequest = Services & { reason: string };

/** With `suspendedBy`, it ends the suspensions of the key with that name, in place of your own. */
export type ResumeServicesRequest = Services & { suspendedBy?: string };

/** One key's suspension of one service, or of all. */
export interface ServiceSuspension {
  service: string;
  all: boolean;
  suspendedBy: string;
  reason: string;
  /** One of "pending", "draining", "forced" and "acknowledged". It is empty in the answer to a resume. */
  state: string;
  openPermits: number;
  /** Its services at which a request without a token may still land, since they are or were in observe mode. */
  observed: string[];
}

export const readServiceSuspensions = ({ suspensions }: Json): ServiceSuspension[] =>
  listed(suspensions).map((s) => ({
    service: text(s.service),
    all: s.all === true,
    suspendedBy: text(s.suspendedBy),
    reason: text(s.reason),
    state: text(s.state),
    openPermits: count(s.openPermits),
    observed: listed(s.observed).map(text),
  }));
