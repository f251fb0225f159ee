// The adapter for BullMQ. A job's carrier is spawned when the job is added, so a certificate lists queued jobs too.
import { DelayedError, type Job, type Processor, type Queue, UnrecoverableError, type WorkerOptions } from "bullmq";
import { current, RootfenceError, type Runs, type Work } from "rootfence";

const suspendedDelayMs = 2000;

type NewJob = Parameters<Queue["addBulk"]>[0][number];
type Adding = Pick<Queue, "qualifiedName" | "add" | "addBulk" | "getJob">;

/** Makes `add` and `addBulk` give each job a carrier, named by its `jobId`. It changes and returns the queue. */
export function fencedQueue<Q extends Adding>(queue: Q): Q {
  const [add, addBulk] = [queue.add.bind(queue), queue.addBulk.bind(queue)];
  async function addAll(jobs: NewJob[], store: (jobs: NewJob[]) => Promise<Job[]>): Promise<Job[]> {
    const carried = [];
    for (const job of jobs) check(job);
    for (const job of jobs) carried.push(await withCarrier(current(), queue.qualifiedName, job));
    const added = await store(carried);
    await Promise.all(carried.map((job) => finishIfDropped(current(), queue, job)));
    // What BullMQ returns for a dropped duplicate has the queued job's id, but the duplicate's token.
    for (const job of added) keepToken(job, () => storedToken(queue, job.id ?? ""));
    return added;
  }
  const addEach = (jobs: NewJob[]) => Promise.all(jobs.map(({ name, data, opts }) => add(name, data, opts)));
  queue.add = async (name, data, opts) => (await addAll([{ name, data, opts }], addEach))[0] as Job;
  queue.addBulk = (jobs) => addAll(jobs, addBulk);
  return queue;
}

/** Runs each job under its carrier. A revoked job fails for good, and a suspended one is delayed at no attempt's cost. */
export function fencedProcessor<Data, Result, Name extends string>(
  runs: Runs,
  process: Processor<Data, Result, Name>,
): Processor<Data, Result, Name> {
  return async (job, lock, signal) => {
    // The processor may send its data on, so the token is taken out.
    const { rootfence, ...data } = (job.data ?? {}) as { rootfence?: string };
    job.data = data as Data;
    keepToken(job, async () => rootfence);
    // Each new beginning counts towards that limit, so under it a suspended job waits in its worker.
    const limit = (Reflect.get(job, "queue")?.opts as WorkerOptions | undefined)?.maxStartedAttempts;
    const attempt = { whenSuspended: limit ? "wait" : "yield" } as const;
    try {
      return await runs.runJob(rootfence, () => process(job, lock, signal), attempt);
    } catch (error) {
      if (!(error instanceof RootfenceError)) throw error;
      if (error.reason === "REVOKED") throw new UnrecoverableError(error.message);
      if (error.reason !== "SUSPENDED") throw error;
      await job.moveToDelayed(Date.now() + suspendedDelayMs, lock);
      throw new DelayedError();
    }
  };
}

function keepToken(job: Job, token: () => Promise<string | undefined>): void {
  const updateData = job.updateData.bind(job);
  let updated: Promise<unknown> = Promise.resolve();
  job.updateData = (next) => {
    const update = token().then(async (rootfence) => {
      await updateData({ ...next, rootfence });
      job.data = next;
    });
    updated = Promise.allSettled([updated, update]).then(() => {});
    return update;
  };
  // An update first reads the token. A call that starts the job must not overtake it, or a worker gets the old data.
  for (const name of ["promote", "changeDelay", "retry"] as const) {
    const start: ((...args: never[]) => Promise<void>) | undefined = job[name]?.bind(job);
    if (start) job[name] = (...args: unknown[]) => updated.then(() => start(...(args as never[])));
  }
}

async function storedToken(queue: Adding, id: string): Promise<string | undefined> {
  return (await queue.getJob(id))?.data?.rootfence;
}

function check({ data, opts }: NewJob): void {
  const given = data ?? {};
  if (Object.prototype.toString.call(given) !== "[object Object]" || "toJSON" in given || "rootfence" in given) {
    throw new RootfenceError("INVALID", "a job's data must be a plain object, without the field rootfence");
  }
  if (!opts?.jobId) {
    throw new RootfenceError(
      "INVALID",
      'a job needs an id; pass one that is the same in every retry of its sender, such as { jobId: "confirm-order-17" }',
    );
  }
}

async function withCarrier(work: Work, queue: string, job: NewJob): Promise<NewJob> {
  // A job's id is unique only in its queue.
  const rootfence = await work.job(job.name, JSON.stringify([queue, job.opts?.jobId]));
  return { ...job, data: { ...job.data, rootfence } };
}

/** No worker will finish the carrier of a job that BullMQ has dropped, and such carriers would fill their root. */
async function finishIfDropped(work: Work, queue: Adding, { data, opts }: NewJob): Promise<void> {
  // With keepLastIfActive, BullMQ keeps the data aside and makes the job later.
  if (!opts?.jobId || opts.deduplication?.keepLastIfActive || !data?.rootfence) return;
  try {
    const stored = await storedToken(queue, opts.jobId);
    if (!stored || work.carrierOfJob(stored) !== work.carrierOfJob(data.rootfence)) await work.dropJob(data.rootfence);
  } catch (error) {
    // The add has succeeded, and must not be repeated for want of a mark.
    process.emitWarning(`a dropped job's carrier may be left unfinished: ${error}`, "RootfenceWarning");
  }
}
