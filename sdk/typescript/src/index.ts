/**
 * Client and guard for rootfence, a revocation fence for delegated agents.
 *
 * Every RootfenceError speaks for all attempts of its call: once one attempt may have taken effect, the call never
 * reports that nothing happened. A service is sent only its own part of a token, and nothing travels in plain text off
 * loopback.
 */
export { ambient, current } from "./ambient.js";
export { type AnswerKind, isReadMethod, kindOfStatus } from "./classify.js";
export { type CallOptions, type Carrier, type CarrierSpec, Client, type ClientOptions } from "./client.js";
export { type Kind, kindOf, RootfenceError } from "./errors.js";
export type { ResumeServicesRequest, ServiceSuspension, SuspendServicesRequest } from "./fleet.js";
export { type Act, type Guard, type GuardedEffect, NotDone, ResultLost, Voided } from "./guard.js";
export { stampedKey } from "./keys.js";
export type { Block, NewRoot, ResumeRequest, SuspendRequest, Suspension } from "./lifecycle.js";
export type { Attempt, Effect, Receipt, Resolution, Result } from "./messages.js";
export type {
  Activity,
  Call,
  CarrierActivity,
  Incident,
  IncidentDetail,
  IncidentFilter,
  IncidentList,
} from "./oversight.js";
export { protectedFetch } from "./protected.js";
export type { Resolve } from "./resolver.js";
export type {
  Certificate,
  Rebound,
  Revocation,
  RevokeRequest,
  RootEpoch,
  RootGrant,
  RootState,
  Stop,
  Survivor,
  Wait,
} from "./roots.js";
export { NotAcknowledged, PartlyRebound } from "./roots.js";
export { type RunSpec, Runs, type RunsOptions } from "./runs.js";
export { narrow, parseToken, protectedHeaders, type Token } from "./token.js";
export type { Top, TopFilter, Traffic } from "./top.js";
export { type EffectOptions, fresh, type Narrowing, type Work } from "./work.js";
