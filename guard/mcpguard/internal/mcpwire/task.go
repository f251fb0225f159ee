package mcpwire

import "slices"

var taskStatuses = []string{"working", "input_required", "completed", "failed", "cancelled"}

// AsksForInput reports a result after which the client is to send its request again, with more input.
func (o Object) AsksForInput() bool { return o.Text("resultType") == "input_required" }

// AnnouncedTask returns the part of a result that describes the task that its request began, or nil.
// A tool's own result may have any member beside its content, so there only a task's whole shape counts.
func (o Object) AnnouncedTask() Object {
	task := o.Object("task")
	hasShape := task.Text("taskId") != "" && slices.Contains(taskStatuses, task.Text("status"))
	switch resultType := o.Text("resultType"); {
	case o.AsksForInput():
		return nil
	case task != nil && (hasShape || !o.Has("content")):
		return task
	case o.Has("resultType") && resultType != "complete":
		// A type that a later version adds may also mean that the work goes on.
		return o
	}
	return nil
}
