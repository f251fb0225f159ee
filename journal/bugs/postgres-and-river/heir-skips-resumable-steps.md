# A unique job that passes to a duplicate skips the steps that were done for the stopped parent

Status: fixed.

**Found by** a tester of the connectors, with River. A job that is unique by its kind had the resumable steps `reserve` and `ship`. It reserved for one agent's customer and failed, and that agent was stopped. The job passed to a sibling's duplicate with another customer, shipped for that one without a reservation, and completed. The guide says that a job passes on only before it has acted, and that it then runs with the duplicate's arguments.

**Cause.** `changeCarrier` resets the used keys, and leaves River's record of the completed step in the metadata. By the code, a step's cursor stays too.

At c204225b the job is cancelled, and nothing is shipped. Release 0.6.0 has no heirs either. It began with 39b54ed9.

**Fix.** If the heir's arguments differ from those that the job has run with, the worker first clears River's step and cursors in the row. With equal arguments the steps stay done, as they do in any retry.

**Cost.** One more write. The guard names two of River's metadata keys, because `MetadataSet` refuses them.

**Test.** [The case](../../../test/cases/connectors/heir-skips-resumable-steps.py), and `TestAnHeirResumesOnlyWithTheSameArguments` in test/integration/river.
