// Names the carrier of a workflow that a client starts.
import { randomBytes } from "node:crypto";
import { type ClientOptions, isGrpcServiceError, type WorkflowStartInput } from "@temporalio/client";

export type Server = Pick<ClientOptions, "connection" | "namespace">;

// gRPC's statuses, and those of a workflow.
const notFound = 5;
const permissionDenied = 7;
const running = 1;
const completed = 2;

export const isNotFound = (error: unknown): boolean => isGrpcServiceError(error) && error.code === notFound;

/**
 * An id may be used again, so each start that will begin a run has a name of its own. Those that will meet an existing
 * run share one, or else repeating them would fill the manifest.
 */
export async function carrierFor(server: Server, options: WorkflowStartInput["options"]): Promise<string> {
  const { workflowId } = options;
  const request = { namespace: server.namespace ?? "default", execution: { workflowId } };
  const found = await server.connection?.workflowService.describeWorkflowExecution(request).catch((error) => {
    if (!isNotFound(error) && error?.code !== permissionDenied) throw error;
  });
  const last = found?.workflowExecutionInfo;
  if (!last || beginsRun(options, last.status)) return `${workflowId} ${randomBytes(13).toString("hex")}`;
  return `${workflowId} spare ${last.execution?.runId}`;
}

/** Reports whether Temporal begins a run for a start whose id's last run has that status. */
function beginsRun(options: WorkflowStartInput["options"], last: unknown): boolean {
  const { workflowIdConflictPolicy: conflict, workflowIdReusePolicy: reuse } = options;
  if (last === running) return conflict === "TERMINATE_EXISTING" || reuse === "TERMINATE_IF_RUNNING";
  return reuse === "ALLOW_DUPLICATE_FAILED_ONLY" ? last !== completed : reuse !== "REJECT_DUPLICATE";
}
