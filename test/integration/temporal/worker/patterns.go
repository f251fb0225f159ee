package main

import (
	"context"
	"errors"
	"time"

	"go.temporal.io/sdk/workflow"
)

// patterns are the steps that do several things at once. The tests describe them.
var patterns = map[string]func(workflow.Context) ([]string, error){
	"race": race, "batch": batch, "brood": brood, "two locals": twoLocals,
}

var names = []string{"ada", "bob", "cyd"}

func echo(_ context.Context, words []string) ([]string, error) { return words, nil }

func race(ctx workflow.Context) (winner []string, err error) {
	ctx = workflow.WithActivityOptions(ctx, workflow.ActivityOptions{
		TaskQueue: "nobody", ActivityID: "raced", StartToCloseTimeout: time.Hour,
	})
	activity := workflow.ExecuteActivity(ctx, "echo", names)
	workflow.NewSelector(ctx).
		AddFuture(activity, func(workflow.Future) { winner = []string{"activity"} }).
		AddFuture(workflow.NewTimer(ctx, 5*time.Second), func(workflow.Future) {
			winner, err = []string{"timer"}, workflow.Sleep(ctx, time.Millisecond)
		}).Select(ctx)
	return winner, err
}

func batch(ctx workflow.Context) (results []string, err error) {
	ctx = workflow.WithStartToCloseTimeout(ctx, time.Hour)
	buffer, futures := make([]string, 1), []workflow.Future(nil)
	for _, buffer[0] = range names {
		futures = append(futures, workflow.ExecuteActivity(ctx, "echo", buffer))
	}
	for _, future := range futures {
		var more []string
		err = errors.Join(err, future.Get(ctx, &more))
		results = append(results, more...)
	}
	return results, err
}

// brood starts its children from coroutines, with a context that is not theirs.
func brood(ctx workflow.Context) (results []string, err error) {
	buffer, results, all := []step{{Do: "say"}}, make([]string, len(names)), workflow.NewWaitGroup(ctx)
	for i, name := range names {
		all.Add(1)
		workflow.Go(ctx, func(own workflow.Context) {
			defer all.Done()
			var said []string
			buffer[0].ID = name
			if failed := workflow.ExecuteChildWorkflow(ctx, "agent", buffer).Get(own, &said); failed != nil {
				err = failed
				return
			}
			results[i] = said[0]
		})
	}
	all.Wait(ctx)
	return results, err
}

func twoLocals(ctx workflow.Context) (results []string, err error) {
	ctx = workflow.WithLocalActivityOptions(ctx, workflow.LocalActivityOptions{StartToCloseTimeout: time.Hour})
	var urgent, slow []string
	all := workflow.NewWaitGroup(ctx)
	all.Add(2)
	workflow.Go(ctx, func(ctx workflow.Context) {
		defer all.Done()
		workflow.GetSignalChannel(ctx, "go").Receive(ctx, nil)
		_ = workflow.ExecuteLocalActivity(ctx, "act", "once").Get(ctx, &urgent)
	})
	workflow.Go(ctx, func(ctx workflow.Context) {
		defer all.Done()
		err = workflow.ExecuteLocalActivity(ctx, "act", "hang").Get(ctx, &slow)
	})
	all.Wait(ctx)
	return append(urgent, slow...), err
}
